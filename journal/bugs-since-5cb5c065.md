# The bugs found since 5cb5c065, and what became of each

The outcomes are model-labelled, and each file says what its fix leaves. The older bugs that nobody has taken up are in [the known issues](../docs/known-issues.md).

| bug | outcome |
|---|---|
| [A bad item holds up others after an outage](bugs/a-bad-item-holds-up-others-after-an-outage.md) | fixed in part |
| [A ban that lost in our absence went on hiding a message](bugs/a-ban-that-lost-in-our-absence-hid-a-message.md) | fixed in part |
| [A banned server learned who had entered after its ban](bugs/a-banned-server-learned-of-later-members.md) | fixed in part |
| [A bridge logged in as an admin](bugs/a-bridge-logged-in-as-an-admin.md) | fixed in part |
| [A call's signalling marked mentions as read](bugs/a-calls-signalling-marked-mentions-as-read.md) | fixed in part |
| [A claim of an odd type stops a sign-on](bugs/a-claim-of-an-odd-type-stops-a-sign-on.md) | fixed in part |
| [A device list passed for the end of a bridge's outage](bugs/a-device-list-passed-for-the-end-of-a-bridges-outage.md) | fixed in part |
| [A failover was taken for another restore](bugs/a-failover-was-taken-for-another-restore.md) | fixed in part |
| [A false state gave out a message that it rejected (fixed in part)](bugs/a-false-state-gave-out-what-it-rejected.md) | fixed in part |
| [A huge transaction blocked a Synapse's queue for good](bugs/a-huge-transaction-blocked-a-queue-for-good.md) | fixed in part |
| [A join that had lost long ago was not told of](bugs/a-join-that-lost-long-ago-was-not-told-of.md) | fixed in part |
| [A join that was lost with its only witness left its user joined at home](bugs/a-join-lost-with-its-only-witness.md) | fixed in part |
| [A liar was asked to confirm its own lie about a message](bugs/a-liar-was-asked-to-confirm-its-own-lie.md) | fixed in part |
| [A lie had us reject our own join](bugs/a-lie-had-us-reject-our-own-join.md) | fixed in part |
| [A lie that two witnesses confirmed stood](bugs/a-lie-that-two-witnesses-confirmed-stood.md) | fixed in part |
| [A message from just before a stop expired late](bugs/a-message-before-a-stop-expired-late.md) | fixed in part |
| [A message without a known state was withheld, or served redacted](bugs/a-message-without-a-state-was-withheld-or-stripped.md) | fixed in part |
| [A new to-device message overtook those of an outage](bugs/a-new-to-device-message-overtook-an-outages.md) | fixed in part |
| [A newcomer blanks a message on Synapse](bugs/a-newcomer-blanks-a-message-on-synapse.md) | fixed in part |
| [A newcomer fetched redacted state back](bugs/a-newcomer-fetched-redacted-state-back.md) | fixed in part |
| [A newcomer's message was refused if it was far ahead of its join](bugs/a-newcomer-far-ahead-of-its-join-was-refused.md) | fixed in part |
| [A peer's restart lost receipts and presence](bugs/a-peers-restart-lost-receipts.md) | fixed in part |
| [A redaction of state that crossed a demotion applied on some servers only](bugs/a-crossed-redaction-of-state-applied-on-some-servers.md) | fixed in part |
| [A redaction of state that crossed its sender's ban split servers](bugs/a-redaction-of-state-that-crossed-a-ban-split-servers.md) | fixed in part |
| [A redaction that came without its target was never applied](bugs/a-redaction-without-its-target-was-not-applied.md) | fixed in part |
| [A redone deactivation took a newer password and key backup](bugs/a-redone-deactivation-took-newer-data.md) | fixed in part |
| [A rejoin shows a sync an old ban](bugs/a-rejoin-shows-a-sync-an-old-ban.md) | fixed in part |
| [A removed server kept asking for events](bugs/a-removed-server-kept-asking-for-events.md) | fixed in part |
| [A restore revived sessions and passwords](bugs/a-restore-revived-sessions-and-passwords.md) | fixed in part |
| [A return showed a message that had evaded a mute, and hid honest ones](bugs/a-return-showed-a-message-that-evaded-a-mute.md) | fixed in part |
| [A room stayed partial after its Synapse resident had left](bugs/a-room-stayed-partial-after-its-resident-left.md) | fixed in part |
| [A settled guess opened older messages to later users](bugs/a-settled-guess-opened-older-messages.md) | fixed in part |
| [A silent room did not come back after a restore](bugs/a-silent-room-did-not-come-back-after-a-restore.md) | fixed in part |
| [A slow clock kept a message out of a newcomer's sync](bugs/a-slow-clock-kept-a-message-out-of-sync.md) | fixed in part |
| [A stale state behind an invented parent undid a ban](bugs/a-stale-guess-undid-a-ban.md) | fixed in part |
| [A state without a listed event passed for final](bugs/a-state-without-a-listed-event-passed-for-final.md) | fixed in part |
| [A takeover waited for the standby's disk](bugs/a-takeover-waited-for-the-disk.md) | fixed in part |
| [A told state kept what the history rejects](bugs/a-told-state-kept-what-the-history-rejects.md) | fixed in part |
| [A true fork behind a lost parent was set aside](bugs/a-true-fork-was-set-aside.md) | fixed in part |
| [A wide history lost branches](bugs/a-wide-history-lost-branches.md) | fixed in part |
| [A withheld copy kept a newcomer unheard](bugs/a-withheld-copy-kept-a-newcomer-unheard.md) | fixed in part |
| [An event overtook others during a retry](bugs/an-event-overtook-others-during-a-retry.md) | fixed in part |
| [An import kept a hole in a side branch for good](bugs/an-import-kept-a-hole-in-a-side-branch.md) | fixed in part |
| [An invite outlasted its end](bugs/an-invite-outlasted-its-end.md) | fixed in part |
| [An invite stays that the room does not have](bugs/an-invite-stays-that-the-room-does-not-have.md) | fixed in part |
| [An invite that never won was shown](bugs/an-invite-that-never-won-was-shown.md) | fixed in part |
| [Full lists forgot guesses and lost events](bugs/full-lists-forgot-guesses-and-lost-events.md) | fixed in part |
| [History ended by lot](bugs/history-ended-by-lot.md) | fixed in part |
| [Joins were served without the honest witnesses](bugs/joins-were-served-without-the-witnesses.md) | fixed in part |
| [Lost commits went unnoticed after a stop](bugs/lost-commits-went-unnoticed-after-a-stop.md) | fixed in part |
| [Many omitted readers held up their server](bugs/many-omitted-readers-held-up-their-server.md) | fixed in part |
| [Old parents froze a room's state](bugs/old-parents-froze-a-rooms-state.md) | fixed in part |
| [Servers that stalled or lied delayed the first state one after another](bugs/stalling-servers-and-liars-delayed-the-first-state.md) | fixed in part |
| [Settings stayed behind in an upgraded room](bugs/settings-stayed-behind-in-an-upgraded-room.md) | fixed in part |
| [Silent servers were waited for one after another](bugs/silent-servers-were-waited-for-one-after-another.md) | fixed in part |
| [State and history were fetched into a full disk](bugs/state-and-history-were-fetched-into-a-full-disk.md) | fixed in part |
| [The checks excused bugs that can be fixed](bugs/checks-excused-fixable-bugs.md) | fixed in part |
| [Three of the usual seeds fail (open)](bugs/three-of-the-usual-seeds-fail.md) | fixed in part |
| [Three servers decided which event is nearest to a date](bugs/three-servers-decided-a-date.md) | fixed in part |
| [A redacted join in version 8 splits the members](bugs/a-redacted-join-in-version-8-splits-the-members.md) | fixed among Wade servers |
| [A delegate blanks a message on Synapse (open)](bugs/a-delegate-blanks-a-message.md) | no time |
| [A join whose answer we reject is signed anew](bugs/a-join-whose-answer-we-reject-is-signed-anew.md) | fixed in part |
| [A short visit shows a redacted message (open)](bugs/a-short-visit-shows-a-redacted-message.md) | no time |
| [Events of a denied server lack their key (open)](bugs/events-of-a-denied-server-lack-their-key.md) | no time |
| [A member can claim all of a device's one-time keys (open)](bugs/a-member-claimed-all-one-time-keys.md) | tried and failed |
| [A newcomer's messages go to every server that is listed](bugs/a-newcomers-messages-went-to-all-who-were-listed.md) | tried and failed |
| [A badge stayed after a gateway's failure](bugs/a-badge-stayed-after-a-gateways-failure.md) | fixed |
| [A ban after a long partition split the state](bugs/a-ban-after-a-long-partition-split-the-state.md) | fixed |
| [A banned user found later messages by search](bugs/a-banned-user-found-later-messages-by-search.md) | fixed |
| [A blank base address cost a preview its image](bugs/a-blank-base-address-cost-a-preview-its-image.md) | fixed |
| [A blocked room stopped a user's notices](bugs/a-blocked-room-stopped-a-users-notices.md) | fixed |
| [A bridge could not count its keys](bugs/a-bridge-could-not-count-its-keys.md) | fixed |
| [A bridge got an invite before its kick](bugs/a-bridge-got-an-invite-before-its-kick.md) | fixed |
| [A bridge got what was redacted during its outage](bugs/a-bridge-got-what-was-redacted-during-its-outage.md) | fixed |
| [A bridge kept a blank message](bugs/a-bridge-kept-a-blank-message.md) | fixed |
| [A bridge missed invites, deletions and counts of keys](bugs/a-bridge-missed-invites-deletions-and-counts.md) | fixed |
| [A bridge was not told of a returning user's new device](bugs/a-bridge-was-not-told-of-a-returning-users-new-device.md) | fixed |
| [A bridge was sent a transaction ID twice](bugs/a-bridge-was-sent-a-transaction-id-twice.md) | fixed |
| [A byte order mark spoilt a key or a token](bugs/a-byte-order-mark-spoilt-a-secret.md) | fixed |
| [A certificate that was not yet valid replaced a good one](bugs/a-certificate-that-was-not-yet-valid-replaced-a-good-one.md) | fixed |
| [A change of filter lost or repeated a partial room](bugs/a-change-of-filter-lost-or-repeated-a-partial-room.md) | fixed |
| [A change of name ended our copy of keys](bugs/a-change-of-name-ended-our-copy-of-keys.md) | fixed |
| [A change of push rules gave devices different counts](bugs/a-change-of-rules-gave-devices-different-counts.md) | fixed |
| [A clean stop left a full log](bugs/a-clean-stop-left-a-full-log.md) | fixed |
| [A clock that jumped ahead expired history](bugs/a-clock-that-jumped-expired-history.md) | fixed |
| [A command began the wait after a restore](bugs/a-command-began-the-wait-after-a-restore.md) | fixed |
| [A command spoilt an import that was killed early](bugs/a-command-spoilt-an-import-that-was-killed-early.md) | fixed |
| [A commit whose wait for the replica was cancelled was acknowledged](bugs/a-cancelled-wait-for-the-replica-was-acknowledged.md) | fixed |
| [A context showed the hidden past](bugs/a-context-showed-the-hidden-past.md) | fixed |
| [A count of differences overflowed](bugs/a-count-of-differences-overflowed.md) | fixed |
| [A crash left settings behind in an upgraded room](bugs/a-crash-left-settings-behind-in-an-upgraded-room.md) | fixed |
| [A damaged log dropped commits in silence](bugs/a-damaged-log-dropped-commits.md) | fixed |
| [A database that had lost commits was copied as whole](bugs/a-database-that-had-lost-commits-was-copied.md) | fixed |
| [A deactivation left no room](bugs/a-deactivation-left-no-room.md) | fixed |
| [A declined invite came back](bugs/a-declined-invite-came-back.md) | fixed |
| [A delayed ban held up its sender's delayed events](bugs/a-delayed-ban-held-up-its-senders-delayed-events.md) | fixed |
| [A delayed event that raced a logout outlived it](bugs/a-delayed-event-that-raced-a-logout-outlived-it.md) | fixed |
| [A delayed leave rejected a server notice](bugs/a-delayed-leave-rejects-a-server-notice.md) | fixed |
| [A denied server's waiting invites and to-device messages were delivered](bugs/a-denied-servers-invite-reaches-a-bridge.md) | fixed |
| [A dropped table passed for damage](bugs/a-dropped-table-passed-for-damage.md) | fixed |
| [A failed join was made again after a leave](bugs/a-failed-join-was-made-again-after-a-leave.md) | fixed |
| [A filtered redaction left a stale count](bugs/a-filtered-redaction-left-a-stale-count.md) | fixed |
| [A form that was sent twice reported failure](bugs/a-form-that-was-sent-twice-reported-failure.md) | fixed |
| [A half-refused admin change left no line](bugs/a-half-refused-admin-change-leaves-no-line-in-the-log.md) | fixed |
| [A hand-made key hid a lost disk](bugs/a-hand-made-key-hid-a-lost-disk.md) | fixed |
| [A hidden change of state left a hole in a timeline](bugs/a-hidden-change-of-state-left-a-hole-in-a-timeline.md) | fixed |
| [A huge state was never fetched event by event](bugs/a-huge-state-was-never-fetched-event-by-event.md) | fixed |
| [A join exchanged no presence](bugs/a-join-exchanged-no-presence.md) | fixed |
| [A join in doubt was asked about ever more rarely](bugs/a-join-in-doubt-was-asked-about-ever-more-rarely.md) | fixed |
| [A join that lost in a long partition stayed at home](bugs/a-join-that-lost-in-a-long-partition-stayed-at-home.md) | fixed |
| [A join that was given up ended a later one](bugs/a-join-that-was-given-up-ended-a-later-one.md) | fixed |
| [A join that was made again undid a kick](bugs/a-join-that-was-made-again-undid-a-kick.md) | fixed |
| [A join through a second resident undid a kick](bugs/a-second-resident-undid-a-kick.md) | fixed |
| [A key backup's etag changed without its keys](bugs/a-backups-etag-changed-without-its-keys.md) | fixed |
| [A key from before the ledger replaced its successor](bugs/a-key-from-before-the-ledger-replaced-its-successor.md) | fixed |
| [A key that was rotated before a start was never retired](bugs/a-key-rotated-before-a-start-was-never-retired.md) | fixed |
| [A killed restore could not be run again](bugs/a-killed-restore-could-not-be-run-again.md) | fixed |
| [A killed start forgot that commits were lost](bugs/a-start-that-is-killed-forgets-that-commits-were-lost.md) | fixed |
| [A knocker kept reading the topic of a closed room](bugs/a-knocker-kept-reading-the-topic-of-a-closed-room.md) | fixed |
| [A late join lost the settings of an upgraded room](bugs/a-late-join-lost-the-settings-of-an-upgraded-room.md) | fixed |
| [A late reply stayed at the end of its thread](bugs/a-late-reply-stayed-at-the-end-of-its-thread.md) | fixed |
| [A leave after a restore left the client with lost state](bugs/a-leave-after-a-restore-left-the-client-with-lost-state.md) | fixed |
| [A ledger that came late was ignored](bugs/a-ledger-that-came-late-was-ignored.md) | fixed |
| [A list narrowed a subscription's state](bugs/a-list-narrowed-a-subscriptions-state.md) | fixed |
| [A list's filters told outsiders of encryption](bugs/a-lists-filters-told-outsiders-of-encryption.md) | fixed |
| [A live backup failed if the log was emptied](bugs/a-live-backup-failed-if-the-log-was-emptied.md) | fixed |
| [A live location marked mentions as read](bugs/a-live-location-marked-mentions-as-read.md) | fixed |
| [A locked user refreshed their tokens](bugs/a-locked-user-refreshes-their-tokens.md) | fixed |
| [A locked user's pusher was sent messages](bugs/a-locked-users-pusher-is-still-sent-messages.md) | fixed |
| [A logged-out thief acted through a delayed event](bugs/a-logged-out-thief-acts-through-a-delayed-event.md) | fixed |
| [A lone newcomer read past a ban](bugs/a-lone-newcomer-read-past-a-ban.md) | fixed |
| [A long nickname stopped a room's index on PostgreSQL](bugs/a-long-nickname-stopped-a-rooms-index-on-postgresql.md) | fixed |
| [A long profile could not be fetched](bugs/a-long-profile-could-not-be-fetched.md) | fixed |
| [A lost connection ended a purge](bugs/a-lost-connection-ended-a-purge.md) | fixed |
| [A lost event that the resident got late was not followed](bugs/a-lost-event-that-the-resident-got-late-was-not-followed.md) | fixed |
| [A lost leave hid an invite](bugs/a-lost-leave-hid-an-invite.md) | fixed |
| [A mention beside much JSON did not count](bugs/a-mention-beside-much-json-did-not-count.md) | fixed |
| [A message beside a join that lost stayed unreadable](bugs/a-message-beside-a-lost-join-stayed-unreadable.md) | fixed |
| [A mute that had lost long ago hid a message](bugs/a-mute-that-lost-long-ago-hid-a-message.md) | fixed |
| [A new login under an old device ID lost its delayed events](bugs/a-new-login-under-an-old-device-id-lost-its-delayed-events.md) | fixed |
| [A new login under an old device ID lost its messages](bugs/a-new-login-under-an-old-device-id-lost-its-messages.md) | fixed |
| [A new name did not reach every room](bugs/a-new-name-did-not-reach-every-room.md) | fixed |
| [A new name undid a kick](bugs/a-new-name-undoes-a-kick-under-a-policy-server.md) | fixed |
| [A new user missed the first rooms](bugs/a-new-user-missed-the-first-rooms.md) | fixed |
| [A newcomer read the closed side of a deep fork](bugs/a-newcomer-read-the-closed-side-of-a-deep-fork.md) | fixed |
| [A newcomer's only copies were given to nobody](bugs/a-newcomers-only-copies-were-given-to-nobody.md) | fixed |
| [A nickname hid a user from the directory](bugs/a-nickname-hid-a-user-from-the-directory.md) | fixed |
| [A page left out a spooled message](bugs/a-page-left-out-a-spooled-message.md) | fixed |
| [A partial space let nobody into a local room](bugs/a-partial-space-let-nobody-into-a-local-room.md) | fixed |
| [A password failed in another Unicode form](bugs/a-password-failed-in-another-unicode-form.md) | fixed |
| [A plain peer's hole was never filled](bugs/a-plain-peers-hole-was-never-filled.md) | fixed |
| [A policy server's 404 dropped a new name](bugs/a-policy-servers-404-dropped-a-new-name.md) | fixed |
| [A preview named an image that the cache had dropped](bugs/a-preview-named-an-image-that-the-cache-had-dropped.md) | fixed |
| [A process that lost the lease while it started ended](bugs/a-start-that-lost-the-lease-ended-the-process.md) | fixed |
| [A process that woke late reported an old loss again](bugs/a-process-that-wakes-late-reports-an-old-loss-again.md) | fixed |
| [A progressive photograph in 4:2:2 got no thumbnail](bugs/a-photograph-in-422-got-no-thumbnail.md) | fixed |
| [A purge lost undelivered leaves](bugs/a-purge-lost-undelivered-leaves.md) | fixed |
| [A quarantine missed an upload under way](bugs/a-quarantine-missed-an-upload-under-way.md) | fixed |
| [A recording lost its content type](bugs/a-recording-lost-its-content-type.md) | fixed |
| [A redacted message that was scheduled stayed on the disk](bugs/a-redacted-message-that-was-scheduled-stays-on-the-disk.md) | fixed |
| [A redaction that first came stripped reached no client](bugs/a-redaction-that-first-came-stripped-reached-no-client.md) | fixed |
| [A redone logout was done again](bugs/a-redone-logout-was-done-again.md) | fixed |
| [A refused item kept back an outage's events](bugs/a-refused-item-kept-back-an-outages-events.md) | fixed |
| [A registration token named `new` could not be deleted](bugs/a-token-named-new-could-not-be-deleted.md) | fixed |
| [A rejection was given up too soon](bugs/a-rejection-was-given-up-too-soon.md) | fixed |
| [A rejoin sent a bridge an old ban again](bugs/a-rejoin-sent-a-bridge-an-old-ban.md) | fixed |
| [A reload of PostgreSQL made commits asynchronous](bugs/a-reload-made-commits-asynchronous.md) | fixed |
| [A reloaded consent page said that it was done](bugs/a-reloaded-consent-page-said-it-was-done.md) | fixed |
| [A repeated join muted a room again](bugs/a-repeated-join-muted-a-room-again.md) | fixed |
| [A repeated redaction was refused after a demotion](bugs/a-repeated-redaction-was-refused-after-a-demotion.md) | fixed |
| [A request's check was stale when its event was signed](bugs/a-check-was-stale-when-its-event-was-signed.md) | fixed |
| [A restart left an alias on an upgraded room](bugs/a-restart-left-an-alias-on-an-upgraded-room.md) | fixed |
| [A restart left users online for good](bugs/a-restart-left-users-online-for-good.md) | fixed |
| [A restart lost status messages](bugs/a-restart-lost-status-messages.md) | fixed |
| [A restart showed online users as offline](bugs/a-restart-showed-online-users-as-offline.md) | fixed |
| [A restore after `wade init` changed the key](bugs/a-restore-after-init-changes-the-key-and-spoils-the-backup.md) | fixed |
| [A restore demoted an admin who was promoted again](bugs/a-restore-demoted-an-admin-who-was-promoted-again.md) | fixed |
| [A restore dropped every delayed event](bugs/a-restore-dropped-every-delayed-event.md) | fixed |
| [A restore followed one process's ledger](bugs/a-restore-followed-one-ledger.md) | fixed |
| [A restore lost invites and revived others](bugs/a-restore-lost-invites-and-revived-others.md) | fixed |
| [A restore prolonged a retired key](bugs/a-restore-prolonged-a-retired-key.md) | fixed |
| [A restore repeated delayed state that was redacted](bugs/a-restore-repeated-delayed-state-that-was-redacted.md) | fixed |
| [A restore revived email addresses, tokens and files](bugs/a-restore-revived-addresses-and-tokens.md) | fixed |
| [A restore sent a restarted delayed event early](bugs/a-restore-sent-a-restarted-delayed-event-early.md) | fixed |
| [A restore threw out a user who had once declined](bugs/a-restore-threw-out-a-user-who-had-once-declined.md) | fixed |
| [A restore took names from another server's ledger](bugs/a-restore-took-names-from-another-servers-ledger.md) | fixed |
| [A restore undid a rotation of the key](bugs/a-restore-undid-a-rotation.md) | fixed |
| [A restore undid a young account's erasure](bugs/a-restore-undid-a-young-accounts-erasure.md) | fixed |
| [A restored room did not ask a server that joined later](bugs/a-restored-room-did-not-ask-a-server-that-joined-later.md) | fixed |
| [A restricted local room gave 404](bugs/a-restricted-local-room-gave-404.md) | fixed |
| [A retired key signed again](bugs/a-retired-key-signed-again.md) | fixed |
| [A returning client kept state that was redacted or removed](bugs/a-returning-client-kept-state-that-was-redacted-or-removed.md) | fixed |
| [A returning client kept the members from before it left](bugs/a-returning-client-kept-the-members-from-before-it-left.md) | fixed |
| [A returning invite passed the rate](bugs/a-returning-invite-passed-the-rate.md) | fixed |
| [A room ID wrote lines into the log](bugs/a-room-id-writes-an-admins-line-into-the-log.md) | fixed |
| [A room that was joined twice did not come back](bugs/a-room-that-was-joined-twice-did-not-come-back.md) | fixed |
| [A rotation disowned events from a clock that was ahead](bugs/a-rotation-disowned-events-from-a-clock-that-was-ahead.md) | fixed |
| [A rotation lost a promotion](bugs/a-rotation-lost-a-promotion.md) | fixed |
| [A rotation on an old data folder revived a session](bugs/a-rotation-on-an-old-data-folder-revived-a-session.md) | fixed |
| [A scheduled message marked mentions as read](bugs/a-scheduled-message-marked-mentions-as-read.md) | fixed |
| [A scroll forwards began at our join](bugs/a-scroll-forwards-began-at-our-join.md) | fixed |
| [A search ended before the older matches](bugs/a-search-ended-before-the-older-matches.md) | fixed |
| [A second restore revived a session](bugs/a-second-restore-revived-a-session.md) | fixed |
| [A server did not start on a disk that had filled while it was stopped](bugs/no-start-on-a-full-disk.md) | fixed |
| [A server that joined during our resync missed our messages](bugs/a-server-that-joined-during-our-resync-missed-our-messages.md) | fixed |
| [A server that was behind let a banned user in](bugs/a-server-that-was-behind-let-a-banned-user-in.md) | fixed |
| [A server that was catching up could not give up its join](bugs/a-server-that-was-catching-up-could-not-give-up-its-join.md) | fixed |
| [A server was taken to lack old branches](bugs/a-server-was-taken-to-lack-old-branches.md) | fixed |
| [A short stay within our resync got no messages](bugs/a-short-stay-within-our-resync-got-no-messages.md) | fixed |
| [A standby made a new key for a lost database](bugs/a-standby-makes-a-new-key-for-a-lost-database.md) | fixed |
| [A start after a killed restore served an empty server](bugs/a-killed-restore-left-an-empty-server.md) | fixed |
| [A start that failed on PostgreSQL never ended](bugs/a-failed-start-on-postgresql-never-ended.md) | fixed |
| [A start without a bridge deleted its keys](bugs/a-start-without-a-bridge-deleted-its-keys.md) | fixed |
| [A state that waited behind old parents was not flagged](bugs/a-state-that-waited-behind-old-parents-was-not-flagged.md) | fixed |
| [A stored deep push rule still erased the others](bugs/a-stored-deep-push-rule-still-erased-the-others.md) | fixed |
| [A stripped copy counted as the event](bugs/a-stripped-copy-counted-as-the-event.md) | fixed |
| [A suspended user could not cancel a delayed event](bugs/a-suspended-user-could-not-cancel-a-delayed-event.md) | fixed |
| [A takeover redid a lock over a newer change](bugs/a-takeover-redid-a-lock-over-a-newer-change.md) | fixed |
| [A takeover undid a newer password](bugs/a-takeover-undid-a-newer-password.md) | fixed |
| [A template cited a replaced join rule](bugs/a-template-cites-a-replaced-join-rule.md) | fixed |
| [A test let a bridge take a dead server's request](bugs/a-test-let-a-bridge-take-a-dead-servers-request.md) | fixed |
| [A test starved its own bridge](bugs/a-test-starved-its-own-bridge.md) | fixed |
| [A test starved its own delegate](bugs/a-test-starved-its-own-delegate.md) | fixed |
| [A to-device message came twice across an upgrade](bugs/a-to-device-message-came-twice-across-an-upgrade.md) | fixed |
| [A video with two codecs lost its type](bugs/a-video-with-two-codecs-lost-its-type.md) | fixed |
| [A visit by single sign-on outlasted a new password](bugs/a-visit-by-single-sign-on-outlasted-a-new-password.md) | fixed |
| [A withdrawn invite held up other rooms](bugs/a-withdrawn-invite-holds-up-other-rooms.md) | fixed |
| [A young server started without its log](bugs/a-young-server-started-without-its-log.md) | fixed |
| [After a restart, making an admin undid a change of power](bugs/make-admin-undid-a-change-of-power.md) | fixed |
| [After a restore, leaving a room left some of our users in it](bugs/leaving-a-restored-room-left-members-in-it.md) | fixed |
| [An answered call stayed unread](bugs/an-answered-call-stayed-unread.md) | fixed |
| [An empty chunk emptied a room](bugs/an-empty-chunk-emptied-a-room.md) | fixed |
| [An empty disk forgot retired keys](bugs/an-empty-disk-forgot-retired-keys.md) | fixed |
| [An extended JPEG got no thumbnail](bugs/an-extended-jpeg-got-no-thumbnail.md) | fixed |
| [An ignored user's thread was not listed](bugs/an-ignored-users-thread-was-not-listed.md) | fixed |
| [An import deactivated locked accounts](bugs/an-import-deactivated-locked-accounts.md) | fixed |
| [An import dropped delayed events and profile fields, and erased too much](bugs/an-import-dropped-what-wade-has.md) | fixed |
| [An import dropped reserved uploads](bugs/an-import-dropped-reserved-uploads.md) | fixed |
| [An import dropped the undelivered end of an invite](bugs/an-import-dropped-the-end-of-an-invite.md) | fixed |
| [An import misread Synapse's switches](bugs/an-import-misread-synapses-switches.md) | fixed |
| [An import owed peers only the last events](bugs/an-import-owed-only-the-last-events.md) | fixed |
| [An import repeated to-device messages](bugs/an-import-repeated-to-device-messages.md) | fixed |
| [An import took users whom Synapse had shut out from their rooms](bugs/an-import-took-users-out-of-their-rooms.md) | fixed |
| [An interrupted `wade restored` brought a stolen key back](bugs/an-interrupted-restored-brings-a-stolen-key-back.md) | fixed |
| [An interrupted migrate left a stale copy](bugs/an-interrupted-migrate-left-a-stale-copy.md) | fixed |
| [An invite did not wait for a restored room](bugs/an-invite-did-not-wait-for-a-restored-room.md) | fixed |
| [An invite's push lacked its membership](bugs/an-invites-push-lacked-its-membership.md) | fixed |
| [An invitee asked only the inviter's server](bugs/an-invitee-asked-only-the-inviter.md) | fixed |
| [An invitee could not preview a space of version 12](bugs/an-invitee-could-not-preview-a-space.md) | fixed |
| [An invitee did not hear of a resolution](bugs/an-invitee-did-not-hear-of-a-resolution.md) | fixed |
| [An old invite sorted above newer messages](bugs/an-old-invite-sorted-above-newer-messages.md) | fixed |
| [An open sync outlived a new login](bugs/an-open-sync-outlives-a-login-that-replaces-its-session.md) | fixed |
| [An unsigned transaction filled the data folder](bugs/an-unsigned-transaction-filled-the-data-folder.md) | fixed |
| [An upgrade copied push rules by their names](bugs/an-upgrade-copied-push-rules-by-their-names.md) | fixed |
| [An upgrade dropped the ban of an admin](bugs/an-upgrade-dropped-the-ban-of-an-admin.md) | fixed |
| [An upgrade dropped the slots for calls](bugs/an-upgrade-dropped-the-slots-for-calls.md) | fixed |
| [An upgrade turned encryption off](bugs/an-upgrade-turned-encryption-off.md) | fixed |
| [An upload outlasted a suspension](bugs/an-upload-under-way-outlasts-suspension-and-quarantine.md) | fixed |
| [Asynchronous replication was accepted](bugs/asynchronous-replication-was-accepted.md) | fixed |
| [Back and Reload logged in again](bugs/back-and-reload-logs-in-again.md) | fixed |
| [Blocking invites hid server notices](bugs/blocking-invites-hid-server-notices.md) | fixed |
| [Changes of name dropped unread mentions](bugs/changes-of-name-dropped-unread-mentions.md) | fixed |
| [Delayed events went out in any order](bugs/delayed-events-go-out-in-any-order-after-a-restart.md) | fixed |
| [Deleting needed as much room as it freed](bugs/deleting-needed-as-much-room-as-it-freed.md) | fixed |
| [Double puppeting kept new users out of the first rooms](bugs/double-puppeting-keeps-new-users-out-of-the-first-rooms.md) | fixed |
| [Email addresses were mishandled](bugs/email-addresses-were-mishandled.md) | fixed |
| [Email could not be asked for under `/r0`](bugs/email-could-not-be-asked-for-under-r0.md) | fixed |
| [Erased content stayed on the disk if somebody was reading](bugs/erased-content-outlived-a-long-read.md) | fixed |
| [Erased text stayed in SQLite's pages](bugs/erased-text-stayed-in-sqlites-pages.md) | fixed |
| [Full push rules failed a join](bugs/full-push-rules-failed-a-join.md) | fixed |
| [Full state pushed by later rules](bugs/full-state-pushed-by-later-rules.md) | fixed |
| [Invented readers had an honest server refused](bugs/invented-readers-had-an-honest-server-refused.md) | fixed |
| [Latin-1 beside a certificate stopped the start](bugs/latin-1-beside-a-certificate-stopped-the-start.md) | fixed |
| [Leaving a room that was known only by an invite was refused](bugs/an-invite-to-an-unknown-room-could-not-be-ended.md) | fixed |
| [Lists of state had an erased user's name](bugs/lists-of-state-had-an-erased-users-name.md) | fixed |
| [Lists of state had the reasons of hidden redactions](bugs/lists-of-state-had-the-reasons-of-hidden-redactions.md) | fixed |
| [Making an admin gave power although it failed](bugs/a-failed-make-admin-gave-power.md) | fixed |
| [Members at a token from partial state lacked one side of a fork](bugs/members-at-a-token-from-partial-state-lacked-one-side-of-a-fork.md) | fixed |
| [Mentions were lost beyond 256 threads](bugs/mentions-were-lost-beyond-256-threads.md) | fixed |
| [Moderation missed unfetched history](bugs/moderation-missed-unfetched-history.md) | fixed |
| [Muted messages crowded out a push](bugs/muted-messages-crowd-out-a-push.md) | fixed |
| [Muted messages were pushed later](bugs/muted-messages-were-pushed-later.md) | fixed |
| [Names were free after a lost key](bugs/names-were-free-after-a-lost-key.md) | fixed |
| [On a full disk a client stopped reading once its token was due](bugs/a-full-disk-ended-sessions.md) | fixed |
| [One entry spoilt all direct chats](bugs/one-entry-spoilt-all-direct-chats.md) | fixed |
| [One file overfilled the cache](bugs/one-file-overfilled-the-cache.md) | fixed |
| [One push rule erased the others](bugs/one-push-rule-erased-the-others.md) | fixed |
| [One resident's refusal outweighed another's lost answer](bugs/a-refusal-outweighed-a-lost-answer.md) | fixed |
| [Only 2,048 hidden messages came back](bugs/only-2048-hidden-messages-came-back.md) | fixed |
| [Only the resident heard one who left at once](bugs/only-the-resident-hears-one-who-leaves-at-once.md) | fixed |
| [Other rooms cut an unread count to 200](bugs/other-rooms-cut-an-unread-count-to-200.md) | fixed |
| [Other servers read the names of devices](bugs/other-servers-read-the-names-of-devices.md) | fixed |
| [Presence denied a shared room during partial state](bugs/presence-denied-a-shared-room-during-partial-state.md) | fixed |
| [Previews misread character sets and base addresses](bugs/previews-misread-charsets-and-base-addresses.md) | fixed |
| [Reasons and names reached the wrong readers](bugs/reasons-and-names-reached-the-wrong-readers.md) | fixed |
| [Receipts for invented threads had no bound](bugs/receipts-for-invented-threads-had-no-bound.md) | fixed |
| [Receipts of invented users stayed](bugs/receipts-of-invented-users-stayed.md) | fixed |
| [Redacting a user and quarantining a room searched an old copy](bugs/moderation-searched-an-old-copy.md) | fixed |
| [Redacting a user stopped at a second first join](bugs/redacting-a-user-stopped-at-a-second-first-join.md) | fixed |
| [Restricted users kept OpenID and email](bugs/restricted-users-kept-openid-and-email.md) | fixed |
| [Scrolling forward from a link skipped one side of a fork](bugs/scrolling-forward-skipped-one-side-of-a-fork.md) | fixed |
| [Servers enforced different ACLs after a redaction](bugs/a-redacted-acl-differed-between-servers.md) | fixed |
| [Single sign-on linked the wrong account](bugs/single-sign-on-linked-the-wrong-account.md) | fixed |
| [Sliding sync gave a room no name after a kick](bugs/sliding-sync-gave-no-name-after-a-kick.md) | fixed |
| [Sliding sync gave no account data for an invite](bugs/sliding-sync-gave-no-account-data-for-an-invite.md) | fixed |
| [Sliding sync kept a redacted avatar or hero's name](bugs/sliding-sync-kept-a-redacted-avatar-or-heros-name.md) | fixed |
| [Slips in the settings were accepted in silence](bugs/slips-in-settings-were-accepted.md) | fixed |
| [Small bounds hid branches and messages](bugs/small-bounds-hid-branches-and-messages.md) | fixed |
| [Some failed logins left no line](bugs/failed-logins-of-locked-and-closed-accounts-leave-no-line.md) | fixed |
| [Sticky events never came if they were asked for later](bugs/sticky-events-never-came-if-asked-for-later.md) | fixed |
| [Synapse dropped our messages after a purge](bugs/synapse-dropped-messages-after-a-purge.md) | fixed |
| [Synapse on PostgreSQL could not store some events that we built on](bugs/synapse-on-postgresql-could-not-store-our-events.md) | fixed |
| [Synapse's users kept encrypting for devices that were logged out](bugs/synapses-users-kept-encrypting-for-devices-that-were-logged-out.md) | fixed |
| [Tests of delegates counted repair's pushes](bugs/tests-of-delegates-counted-repairs-pushes.md) | fixed |
| [Tests read a room before its commit](bugs/tests-read-before-the-commit.md) | fixed |
| [The context of a message from partial state had today's state](bugs/the-context-of-a-message-from-partial-state-had-todays-state.md) | fixed |
| [The first words of a direct chat did not notify](bugs/the-first-words-of-a-direct-chat-did-not-notify.md) | fixed |
| [The names of lost accounts were free](bugs/lost-names-were-free.md) | fixed |
| [The new device of an invitee was not announced](bugs/the-new-device-of-an-invitee-was-not-announced.md) | fixed |
| [The older form of a login by email was refused](bugs/the-older-form-of-an-email-login-was-refused.md) | fixed |
| [The oldest thread receipts were deleted](bugs/the-oldest-thread-receipts-were-deleted.md) | fixed |
| [Two invites that crossed outlasted a ban](bugs/two-invites-that-crossed-outlasted-a-ban.md) | fixed |
| [`initial_state` got invites past the rate and the block](bugs/initial-state-gets-invites-past-the-rate-and-the-block.md) | fixed |
| [`wade migrate` never finished on a database that held no server](bugs/migrate-of-an-unstarted-database-can-never-finish.md) | fixed |
| [`wade restored` as root turned off the check for lost commits](bugs/restored-as-root-turns-off-the-check-for-lost-commits.md) | fixed |
| [A ban undid forgetting](bugs/a-ban-undid-forgetting.md) | fixed in part |
| [A client keeps a newcomer's blank copy (open)](bugs/a-client-keeps-a-newcomers-blank-copy.md) | no time |
| [A crash left a new room half made](bugs/a-crash-left-a-new-room-half-made.md) | fixed |
| [A deleted upload kept an old database from starting](bugs/a-deleted-upload-kept-an-old-database-from-starting.md) | fixed in part |
| [A state that the next page had disproved kept a page open (fixed in part)](bugs/a-disproved-state-kept-a-page-open.md) | fixed in part |
| [A filtered bot missed the messages before a kick](bugs/a-filtered-bot-missed-the-messages-before-a-kick.md) | fixed |
| [A filtered message brought no new counts](bugs/a-filtered-message-brought-no-new-counts.md) | fixed |
| [A full disk kept a logout from the ledger](bugs/a-full-disk-kept-a-logout-from-the-ledger.md) | fixed in part |
| [A guess behind a lost parent outlasted a rejoin](bugs/a-guess-outlasted-a-rejoin.md) | fixed in part |
| [A hidden invite never reached a running client](bugs/a-hidden-invite-never-reached-a-running-client.md) | fixed |
| [A huge EDU of room keys was dropped](bugs/a-huge-edu-of-room-keys-was-dropped.md) | fixed |
| [A knock could not be taken back once its resident had left](bugs/a-knock-outlasted-its-resident.md) | fixed in part |
| [A late redaction of state is refused under retention](bugs/a-late-redaction-of-state-is-refused-under-retention.md) | fixed |
| [A lost join got a false 403](bugs/a-lost-join-got-a-false-403.md) | fixed in part |
| [Our own lost join was taken for a kick](bugs/a-lost-join-was-taken-for-a-kick.md) | fixed |
| [A redacted event is still judged by its content (open)](bugs/a-redacted-event-is-still-judged-by-its-content.md) | no time |
| [A redacted invite leaves a newcomer's state interim (open)](bugs/a-redacted-invite-leaves-the-state-interim.md) | no time |
| [A rejoin was refused late](bugs/a-rejoin-was-refused-late.md) | fixed in part |
| [A remote user's 21st thread receipt deleted the first](bugs/a-remote-users-21st-thread-receipt-deleted-the-first.md) | fixed |
| [A repeated knock that crossed a leave stood unseen](bugs/a-repeated-knock-crossed-a-leave.md) | fixed |
| [A restart ended a job of redactions](bugs/a-restart-ended-a-job-of-redactions.md) | fixed |
| [A restart ended the links in emails](bugs/a-restart-ended-the-links-in-emails.md) | fixed |
| [A restart makes sliding sync repeat events (open)](bugs/a-restart-makes-sliding-sync-repeat-events.md) | no time |
| [A restore after a run on an empty disk ignored the ledger](bugs/a-restore-after-an-empty-disk-ignored-the-ledger.md) | fixed |
| [A restore put the members of a blocked room out](bugs/a-restore-put-the-members-of-a-blocked-room-out.md) | fixed |
| [A restore repeated to-device messages](bugs/a-restore-repeated-to-device-messages.md) | fixed in part |
| [A restore revived a declined invite](bugs/a-restore-revived-a-declined-invite.md) | fixed |
| [A restore undid purges and redactions](bugs/a-restore-undid-purges-and-redactions.md) | fixed in part |
| [A restore unlocked an account that was younger than the backup](bugs/a-restore-unlocked-a-young-account.md) | fixed |
| [A restore waits over a minute for a peer with retention (open)](bugs/a-restore-waits-for-a-peer-with-retention.md) | no time |
| [A room that was left after the backup looked joined](bugs/a-room-that-was-left-after-the-backup-looked-joined.md) | fixed in part |
| [A search matched scattered letters](bugs/a-search-matched-scattered-letters.md) | fixed |
| [A suspended user cannot redact by `/send` (open)](bugs/a-suspended-user-cannot-redact-by-send.md) | no time |
| [A sync after a rejoin is out of order (open)](bugs/a-sync-after-a-rejoin-is-out-of-order.md) | no time |
| [A user cannot redact their own expired message](bugs/a-user-cannot-redact-their-own-expired-message.md) | no time |
| [A wide excerpt lost branches](bugs/a-wide-excerpt-lost-branches.md) | fixed |
| [A witness adds to the state at our join, or has a dead server's events dropped (open)](bugs/a-witness-adds-or-drops-at-our-join.md) | tried and failed |
| [An erased or ignored root hid its replies](bugs/an-erased-or-ignored-root-hid-its-replies.md) | fixed |
| [An erased reply marked the main timeline as read](bugs/an-erased-reply-marked-the-main-timeline-as-read.md) | fixed in part |
| [An event stayed below our join though its parent was not](bugs/an-event-stayed-below-our-join.md) | fixed |
| [An expired mention stays unread until a restart (open)](bugs/an-expired-mention-stays-unread-until-a-restart.md) | no time |
| [An import ended a device's older tokens](bugs/an-import-ended-a-devices-older-tokens.md) | fixed in part |
| [An import forgot which to-device messages had come](bugs/an-import-forgot-which-to-device-messages-had-come.md) | fixed |
| [An import never gave a room that Synapse had held back](bugs/an-import-never-gave-a-room-that-synapse-had-held-back.md) | fixed in part |
| [An invite outlasts a ban by its own Synapse (open)](bugs/an-invite-outlasted-a-ban-by-its-own-synapse.md) | tried and failed |
| [Expiry hides a ban from a lazy client (open)](bugs/expiry-hides-a-ban-from-a-lazy-client.md) | no time |
| [Many member events hid a message](bugs/many-member-events-hid-a-message.md) | fixed in part |
| [`wade migrate` left rows behind, and succeeded](bugs/migrate-left-rows-behind-and-succeeded.md) | fixed |
| [`num_live` counts the wrong events (open)](bugs/num-live-counts-the-wrong-events.md) | no time |
| [Owed messages expire though Synapse dropped them (open)](bugs/owed-messages-expire-though-synapse-dropped-them.md) | no time |
| [Reactions and old dates moved a room in the list](bugs/reactions-and-old-dates-moved-a-room-in-the-list.md) | fixed |
| [Synapse's page tokens were misread](bugs/synapses-page-tokens-were-misread.md) | fixed in part |
| [The gap of a room that was held back is empty (open)](bugs/the-gap-of-a-room-that-was-held-back-is-empty.md) | no time |
| [The ledger kept redacted and purged text](bugs/the-ledger-kept-redacted-and-purged-text.md) | fixed |
| [The search for a lost parent never slowed](bugs/the-search-for-a-lost-parent-never-slowed.md) | fixed in part |
| [Three bounds kept a told state wrong](bugs/three-bounds-kept-a-told-state-wrong.md) | fixed |
| [Unmuting made the muted past notify](bugs/unmuting-made-the-muted-past-notify.md) | fixed |

## What the fixes cost

Three runs of each build, by turns, with the `profiling` profile on an idle machine with 32 cores. The first run of `e0c6c60f` had to wait for its host's CPU.

| | `5cb5c065` | `e0c6c60f` |
|---|---|---|
| `lone-join`: time to speak | 1.54, 1.53, 1.36 s | 1.41, 1.43, 1.47 s |
| full state | 22.6, 22.1, 23.8 s | 28.4, 23.2, 25.9 s |
| the newcomer's CPU | 41, 41, 43 s | 51, 43, 49 s |
| `falls-behind`: time to return | 7.68, 7.39, 7.69 s | 7.21, 7.63, 7.49 s |
| peak memory | 176, 174, 179 MiB | 180, 181, 181 MiB |

Full state may come a few seconds later. Which fix would cause that is not known. The third `lone-join` of `5cb5c065` broke `join`, with 3.12 s to converse.

The later fixes, in the same way:

| | `20db76e6` | `443c0752` |
|---|---|---|
| `lone-join`: time to speak | 1.71, 1.28, 1.32 s | 1.31, 1.67, 1.65 s |
| time to converse | 2.68, 2.64, 2.52 s | 2.64, 2.35, 3.02 s |
| full state | 25.6, 21.2, 23.6 s | 25.7, 26.2, 22.1 s |
| `falls-behind`: time to return | 7.37, 7.26, 7.59 s | 7.45, 7.54, 7.71 s |
| peak memory | 178, 181, 180 MiB | 185, 186, 187 MiB |

Only the 6 MiB stand out from the spread. The 3.02 s broke `join`.

| | `cb561e70` | `50afa943` |
|---|---|---|
| `lone-join`: time to speak | 1.58, 1.59, 1.58 s | 1.46, 1.37, 1.62 s |
| time to converse | 2.73, 2.55, 2.33 s | 2.48, 2.56, 2.90 s |
| full state | 23.7, 24.6, 22.8 s | 25.0, 21.1, 22.3 s |
| the newcomer's peak memory until then | 283, 277, 279 MiB | 285, 287, 285 MiB |
| `falls-behind`: time to return | 7.66, 7.92, 7.37 s | 7.96, 7.78, 7.20 s |
| peak memory | 185, 189, 182 MiB | 189, 190, 185 MiB |

Here only the newcomer's 6 MiB stand out, and no run broke a promise.
