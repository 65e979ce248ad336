# An edit recompiles only the kernels that are made from it

## The problem

A cached kernel was valid for one digest of its whole package. So any edit under `stake/`, even to a comment in the ledger,
recompiled all of its kernels, which took 73 CPU seconds. That is longer than the tests that such an edit needs.

[The earlier entry](../project/role-packages-and-the-kernel-cache.md) chose that on purpose, since a stale kernel gives wrong answers in silence.

## The options

| option | an edit to `ports.py` or `model.py` | against it |
| --- | --- | --- |
| the package's digest | recompiles everything | the cost |
| a digest of the modules that a kernel's module imports | recompiles nearly everything, since nearly all import those two | most edits that change a stake touch one of them |
| a digest of what the kernel's bytecode names (kept) | recompiles nothing, unless a constant that a kernel uses has changed | it must find all that Numba copies in |

The second was not built. The third hashes a kernel's bytecode, its defaults and options, the value of every global that it names, and the same
for each kernel that it calls. Line numbers are left out, so moving a kernel within its file costs nothing.

After a comment was added to `ports.py`, the rehearsal took 2.3 s and wrote no cache file. With the package's digest and no edit it takes 1.6 to 1.7 s, and with the
new stamps 1.7 s. These are single runs on a busy machine.

## What nearly went wrong

- **A named tuple's type does not show its field names.** Swapping two `float` fields leaves the signature's text as it was, while the machine code still reads the
  old index. The stamp therefore walks the signature for field names. A test swaps two fields and expects the new result.
- **The first version recursed through callees.** It takes every name in the bytecode for a possible global, attributes too, so that it need not decode
  instructions. An attribute that shares its name with a kernel can then make a cycle which no call has. The stamp now walks a list of kernels, and visits each once.
- Lists and dictionaries are described by their type alone. Numba refuses them as globals, and their contents could change from one process to the next.
