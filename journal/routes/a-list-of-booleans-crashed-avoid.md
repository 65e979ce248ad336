# A list of booleans crashed `--avoid`

Entry: K32

It was known from reading. pyogrio raises `ValueError` for such an attribute, and nothing caught it, so `route` exited 1 as for "no route".
The one vector reader now turns every failure of the library into a refusal that names the file.

Test: `test_a_list_of_booleans_for_a_radius_is_refused`.
