# An old disk made a client discard its keys

**How it showed.** A client refreshed its token, and the server then started on a copy from before that. Both new tokens got a hard logout, although the device was in the copy.

**Cause.** Only a token that the disk knew as replaced got a soft logout, and an old disk cannot know a newer one.

**Fix.** A device draws a random *family* at its first login, and all its tokens end in that. A token that does not work gets a soft logout if a device has its family.
A logout ends the family, even if the device's ID is used again. The family opens nothing, and cannot be guessed, so strangers learn nothing of which devices exist.
Replaced tokens are no longer recorded. `retired_tokens` keeps those without a family: an earlier build's, and those that came from Synapse. It also keeps the family that loses when a device has two first logins at once.

**Test.** `after_an_old_disk_a_newer_token_is_a_soft_logout_unless_its_device_is_gone`.

**Cost.** Tokens are 65 characters longer, and `devices` has a new column. The user must still log in again. At the upgrade a device's family is the hash of its access token,
so a copy from before the upgrade helps only the devices that did not refresh between the two.
