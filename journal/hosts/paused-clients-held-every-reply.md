# Paused clients held every reply

Entry: load-5

An independent tester (a model) paused a program with 320 waiting submissions. Its host then answered nobody, though it carried out their requests.

**Cause.** Linux charges a datagram to its sender's buffer until it is read, and all replies left by one socket.

**Fix.** A reply that finds that buffer full leaves by a new socket. A paused client can still hold only as many as its own queue takes.
The client no longer connects to the host's socket, which would shut such a reply out. It knows one by the request's random `call`.

I had thought that this needed a connection for each client, and so a new protocol. That would cost the host a descriptor for each, with a limit of its own.
A program that speaks the protocol over a connected socket works as before, and does not gain from the fix.

The client also used `select`, which raised `ValueError` in a program with over 1,024 open files. It now uses `poll`.

**Test:** `test_a_client_is_answered_though`. **Cost:** one socket for each reply while the buffer is full.
