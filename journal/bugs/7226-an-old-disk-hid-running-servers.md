# 7226. An old disk of etcd hid running servers

**Found by** an independent test of the fleet at `db498c4a`.

**How it showed.** Servers had restarted under their names at new addresses. When etcd came back with an old disk, every query was refused for up to 2 s.

**Cause.** A frontend replaced a member by whatever the store had under its name, even a dead predecessor or its goodbye.

**Fix.** A server whose key goes to another process stays for up to 5 s, unless a call to it fails. By then it has written its key again. To remember which processes were replaced was not chosen, since a frontend that started later would not know them.

**Test.** `a_server_whose_key_goes_back_to_a_predecessor_stays_a_while_if_it_answers`.

**Cost.** A server that takes a killed one's name at another address is used about 0.2 s later, or up to 5 s if the old address is silent.
