# Other servers read the names of devices

- **Found by** a model reading the documented limits.
- **How it showed.** Any server got a device's name with its keys.
- **Cause.** Peers were given what our own users are given.
- **Fix.** Names are left out of queries, lists and updates for other servers.
- **Test.** `no_route_tells_another_server_the_name_of_a_device`.
