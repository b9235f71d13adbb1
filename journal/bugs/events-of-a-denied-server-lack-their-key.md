# Events of a denied server lack their key (open)

**Found by** a model testing `allowed_servers`.

**How it showed.** In a room that we founded, the join of a user of a server outside the list never counted, nor did anybody whom she invited. And after such a server rotated its key, its ban of our user never counted.

**The cause.** We may not ask the key's owner. A room that we founded may have no witness, and a witness's word counts only for a key that fits the server's earlier member events.

**The fix.** None yet. A member's word for a key was once taken, and let anybody speak in a dead server's name; a witness's word for a new key would let that witness. To ask a denied server for its keys alone would break the promise that it is never contacted. A notary in `federation.notaries` supplies the key, and an allowed member can be that notary: `with_a_notary_a_denied_servers_changes_of_state_count_in_our_own_room_under_any_key`.

**The test.** `a_server_outside_the_list_counts_in_our_own_room` and `a_ban_counts_though_its_denied_server_has_a_new_key` are expected to fail.
