# The bugs found since 5cb5c065, and what became of each

The outcomes are model-labelled, and each file says what its fix leaves. The older bugs that nobody has taken up are in [the known issues](../docs/known-issues.md).

| bug | outcome |
|---|---|
| [A ban that lost in our absence went on hiding a message](bugs/a-ban-that-lost-in-our-absence-hid-a-message.md) | fixed in part |
| [A bridge logged in as an admin](bugs/a-bridge-logged-in-as-an-admin.md) | fixed in part |
| [A device list passed for the end of a bridge's outage](bugs/a-device-list-passed-for-the-end-of-a-bridges-outage.md) | fixed in part |
| [A failover was taken for another restore](bugs/a-failover-was-taken-for-another-restore.md) | fixed in part |
| [A message from just before a stop expired late](bugs/a-message-before-a-stop-expired-late.md) | fixed in part |
| [A message without a known state was withheld, or served redacted](bugs/a-message-without-a-state-was-withheld-or-stripped.md) | fixed in part |
| [A newcomer fetched redacted state back](bugs/a-newcomer-fetched-redacted-state-back.md) | fixed in part |
| [A room stayed partial after its Synapse resident had left](bugs/a-room-stayed-partial-after-its-resident-left.md) | fixed in part |
| [A slow clock kept a message out of a newcomer's sync](bugs/a-slow-clock-kept-a-message-out-of-sync.md) | fixed in part |
| [An invite outlasted its end](bugs/an-invite-outlasted-its-end.md) | fixed in part |
| [History ended by lot](bugs/history-ended-by-lot.md) | fixed in part |
| [Old parents froze a room's state](bugs/old-parents-froze-a-rooms-state.md) | fixed in part |
| [The checks excused bugs that can be fixed](bugs/checks-excused-fixable-bugs.md) | fixed in part |
| [A redacted join in version 8 splits the members](bugs/a-redacted-join-in-version-8-splits-the-members.md) | impossible, by reading |
| [An invite stays that the room does not have](bugs/an-invite-stays-that-the-room-does-not-have.md) | no time |
| [Events of a denied server lack their key](bugs/events-of-a-denied-server-lack-their-key.md) | no time |
| [Muted messages crowd out a push](bugs/muted-messages-crowd-out-a-push.md) | no time |
| [Three of the usual seeds fail](bugs/three-of-the-usual-seeds-fail.md) | no time |
| [A redaction that came without its target was never applied](bugs/a-redaction-without-its-target-was-not-applied.md) | tried and failed |
| [A badge stayed after a gateway's failure](bugs/a-badge-stayed-after-a-gateways-failure.md) | fixed |
| [A ban after a long partition split the state](bugs/a-ban-after-a-long-partition-split-the-state.md) | fixed |
| [A banned user found later messages by search](bugs/a-banned-user-found-later-messages-by-search.md) | fixed |
| [A bridge could not count its keys](bugs/a-bridge-could-not-count-its-keys.md) | fixed |
| [A bridge got an invite before its kick](bugs/a-bridge-got-an-invite-before-its-kick.md) | fixed |
| [A bridge got what was redacted during its outage](bugs/a-bridge-got-what-was-redacted-during-its-outage.md) | fixed |
| [A bridge missed invites, deletions and counts of keys](bugs/a-bridge-missed-invites-deletions-and-counts.md) | fixed |
| [A bridge was not told of a returning user's new device](bugs/a-bridge-was-not-told-of-a-returning-users-new-device.md) | fixed |
| [A bridge was sent a transaction ID twice](bugs/a-bridge-was-sent-a-transaction-id-twice.md) | fixed |
| [A certificate that was not yet valid replaced a good one](bugs/a-certificate-that-was-not-yet-valid-replaced-a-good-one.md) | fixed |
| [A clean stop left a full log](bugs/a-clean-stop-left-a-full-log.md) | fixed |
| [A clock that jumped ahead expired history](bugs/a-clock-that-jumped-expired-history.md) | fixed |
| [A command began the wait after a restore](bugs/a-command-began-the-wait-after-a-restore.md) | fixed |
| [A context showed the hidden past](bugs/a-context-showed-the-hidden-past.md) | fixed |
| [A damaged log dropped commits in silence](bugs/a-damaged-log-dropped-commits.md) | fixed |
| [A deactivation left no room](bugs/a-deactivation-left-no-room.md) | fixed |
| [A declined invite came back](bugs/a-declined-invite-came-back.md) | fixed |
| [A delayed ban held up its sender's delayed events](bugs/a-delayed-ban-held-up-its-senders-delayed-events.md) | fixed |
| [A delayed event that raced a logout outlived it](bugs/a-delayed-event-that-raced-a-logout-outlived-it.md) | fixed |
| [A delayed leave rejected a server notice](bugs/a-delayed-leave-rejects-a-server-notice.md) | fixed |
| [A denied server's waiting invites and to-device messages were delivered](bugs/a-denied-servers-invite-reaches-a-bridge.md) | fixed |
| [A failed join was made again after a leave](bugs/a-failed-join-was-made-again-after-a-leave.md) | fixed |
| [A form that was sent twice reported failure](bugs/a-form-that-was-sent-twice-reported-failure.md) | fixed |
| [A half-refused admin change left no line](bugs/a-half-refused-admin-change-leaves-no-line-in-the-log.md) | fixed |
| [A hand-made key hid a lost disk](bugs/a-hand-made-key-hid-a-lost-disk.md) | fixed |
| [A join exchanged no presence](bugs/a-join-exchanged-no-presence.md) | fixed |
| [A join in doubt was asked about ever more rarely](bugs/a-join-in-doubt-was-asked-about-ever-more-rarely.md) | fixed |
| [A join that lost in a long partition stayed at home](bugs/a-join-that-lost-in-a-long-partition-stayed-at-home.md) | fixed |
| [A join that was made again undid a kick](bugs/a-join-that-was-made-again-undid-a-kick.md) | fixed |
| [A key that was rotated before a start was never retired](bugs/a-key-rotated-before-a-start-was-never-retired.md) | fixed |
| [A killed start forgot that commits were lost](bugs/a-start-that-is-killed-forgets-that-commits-were-lost.md) | fixed |
| [A knocker kept reading the topic of a closed room](bugs/a-knocker-kept-reading-the-topic-of-a-closed-room.md) | fixed |
| [A late join lost the settings of an upgraded room](bugs/a-late-join-lost-the-settings-of-an-upgraded-room.md) | fixed |
| [A late reply stayed at the end of its thread](bugs/a-late-reply-stayed-at-the-end-of-its-thread.md) | fixed |
| [A list narrowed a subscription's state](bugs/a-list-narrowed-a-subscriptions-state.md) | fixed |
| [A live backup failed if the log was emptied](bugs/a-live-backup-failed-if-the-log-was-emptied.md) | fixed |
| [A locked user refreshed their tokens](bugs/a-locked-user-refreshes-their-tokens.md) | fixed |
| [A locked user's pusher was sent messages](bugs/a-locked-users-pusher-is-still-sent-messages.md) | fixed |
| [A logged-out thief acted through a delayed event](bugs/a-logged-out-thief-acts-through-a-delayed-event.md) | fixed |
| [A long nickname stopped a room's index on PostgreSQL](bugs/a-long-nickname-stopped-a-rooms-index-on-postgresql.md) | fixed |
| [A long profile could not be fetched](bugs/a-long-profile-could-not-be-fetched.md) | fixed |
| [A lost connection ended a purge](bugs/a-lost-connection-ended-a-purge.md) | fixed |
| [A mention beside much JSON did not count](bugs/a-mention-beside-much-json-did-not-count.md) | fixed |
| [A message beside a join that lost stayed unreadable](bugs/a-message-beside-a-lost-join-stayed-unreadable.md) | fixed |
| [A new login under an old device ID lost its delayed events](bugs/a-new-login-under-an-old-device-id-lost-its-delayed-events.md) | fixed |
| [A new login under an old device ID lost its messages](bugs/a-new-login-under-an-old-device-id-lost-its-messages.md) | fixed |
| [A new name did not reach every room](bugs/a-new-name-did-not-reach-every-room.md) | fixed |
| [A new name undid a kick](bugs/a-new-name-undoes-a-kick-under-a-policy-server.md) | fixed |
| [A new user missed the first rooms](bugs/a-new-user-missed-the-first-rooms.md) | fixed |
| [A newcomer read the closed side of a deep fork](bugs/a-newcomer-read-the-closed-side-of-a-deep-fork.md) | fixed |
| [A preview named an image that the cache had dropped](bugs/a-preview-named-an-image-that-the-cache-had-dropped.md) | fixed |
| [A process that woke late reported an old loss again](bugs/a-process-that-wakes-late-reports-an-old-loss-again.md) | fixed |
| [A progressive photograph in 4:2:2 got no thumbnail](bugs/a-photograph-in-422-got-no-thumbnail.md) | fixed |
| [A purge lost undelivered leaves](bugs/a-purge-lost-undelivered-leaves.md) | fixed |
| [A quarantine missed an upload under way](bugs/a-quarantine-missed-an-upload-under-way.md) | fixed |
| [A redacted message that was scheduled stayed on the disk](bugs/a-redacted-message-that-was-scheduled-stays-on-the-disk.md) | fixed |
| [A refused item kept back an outage's events](bugs/a-refused-item-kept-back-an-outages-events.md) | fixed |
| [A rejection was given up too soon](bugs/a-rejection-was-given-up-too-soon.md) | fixed |
| [A repeated redaction was refused after a demotion](bugs/a-repeated-redaction-was-refused-after-a-demotion.md) | fixed |
| [A restart left an alias on an upgraded room](bugs/a-restart-left-an-alias-on-an-upgraded-room.md) | fixed |
| [A restart left users online for good](bugs/a-restart-left-users-online-for-good.md) | fixed |
| [A restore after `wade init` changed the key](bugs/a-restore-after-init-changes-the-key-and-spoils-the-backup.md) | fixed |
| [A restore dropped every delayed event](bugs/a-restore-dropped-every-delayed-event.md) | fixed |
| [A returning client kept the members from before it left](bugs/a-returning-client-kept-the-members-from-before-it-left.md) | fixed |
| [A room ID wrote lines into the log](bugs/a-room-id-writes-an-admins-line-into-the-log.md) | fixed |
| [A rotation disowned events from a clock that was ahead](bugs/a-rotation-disowned-events-from-a-clock-that-was-ahead.md) | fixed |
| [A scheduled message marked mentions as read](bugs/a-scheduled-message-marked-mentions-as-read.md) | fixed |
| [A search ended before the older matches](bugs/a-search-ended-before-the-older-matches.md) | fixed |
| [A server did not start on a disk that had filled while it was stopped](bugs/no-start-on-a-full-disk.md) | fixed |
| [A server that was behind let a banned user in](bugs/a-server-that-was-behind-let-a-banned-user-in.md) | fixed |
| [A standby made a new key for a lost database](bugs/a-standby-makes-a-new-key-for-a-lost-database.md) | fixed |
| [A start after a killed restore served an empty server](bugs/a-killed-restore-left-an-empty-server.md) | fixed |
| [A state that waited behind old parents was not flagged](bugs/a-state-that-waited-behind-old-parents-was-not-flagged.md) | fixed |
| [A stored deep push rule still erased the others](bugs/a-stored-deep-push-rule-still-erased-the-others.md) | fixed |
| [A stripped copy counted as the event](bugs/a-stripped-copy-counted-as-the-event.md) | fixed |
| [A template cited a replaced join rule](bugs/a-template-cites-a-replaced-join-rule.md) | fixed |
| [A to-device message came twice across an upgrade](bugs/a-to-device-message-came-twice-across-an-upgrade.md) | fixed |
| [A video with two codecs lost its type](bugs/a-video-with-two-codecs-lost-its-type.md) | fixed |
| [A young server started without its log](bugs/a-young-server-started-without-its-log.md) | fixed |
| [An import dropped delayed events and profile fields, and erased too much](bugs/an-import-dropped-what-wade-has.md) | fixed |
| [An import dropped the undelivered end of an invite](bugs/an-import-dropped-the-end-of-an-invite.md) | fixed |
| [An import owed peers only the last events](bugs/an-import-owed-only-the-last-events.md) | fixed |
| [An import repeated to-device messages](bugs/an-import-repeated-to-device-messages.md) | fixed |
| [An interrupted `wade restored` brought a stolen key back](bugs/an-interrupted-restored-brings-a-stolen-key-back.md) | fixed |
| [An interrupted migrate left a stale copy](bugs/an-interrupted-migrate-left-a-stale-copy.md) | fixed |
| [An invitee did not hear of a resolution](bugs/an-invitee-did-not-hear-of-a-resolution.md) | fixed |
| [An open sync outlived a new login](bugs/an-open-sync-outlives-a-login-that-replaces-its-session.md) | fixed |
| [An upgrade dropped the slots for calls](bugs/an-upgrade-dropped-the-slots-for-calls.md) | fixed |
| [An upgrade turned encryption off](bugs/an-upgrade-turned-encryption-off.md) | fixed |
| [An upload outlasted a suspension](bugs/an-upload-under-way-outlasts-suspension-and-quarantine.md) | fixed |
| [Asynchronous replication was accepted](bugs/asynchronous-replication-was-accepted.md) | fixed |
| [Back and Reload logged in again](bugs/back-and-reload-logs-in-again.md) | fixed |
| [Blocking invites hid server notices](bugs/blocking-invites-hid-server-notices.md) | fixed |
| [Changes of name dropped unread mentions](bugs/changes-of-name-dropped-unread-mentions.md) | fixed |
| [Delayed events went out in any order](bugs/delayed-events-go-out-in-any-order-after-a-restart.md) | fixed |
| [Double puppeting kept new users out of the first rooms](bugs/double-puppeting-keeps-new-users-out-of-the-first-rooms.md) | fixed |
| [Email addresses were mishandled](bugs/email-addresses-were-mishandled.md) | fixed |
| [Email could not be asked for under `/r0`](bugs/email-could-not-be-asked-for-under-r0.md) | fixed |
| [Lists of state had an erased user's name](bugs/lists-of-state-had-an-erased-users-name.md) | fixed |
| [Lists of state had the reasons of hidden redactions](bugs/lists-of-state-had-the-reasons-of-hidden-redactions.md) | fixed |
| [Members at a token from partial state lacked one side of a fork](bugs/members-at-a-token-from-partial-state-lacked-one-side-of-a-fork.md) | fixed |
| [Mentions were lost beyond 256 threads](bugs/mentions-were-lost-beyond-256-threads.md) | fixed |
| [Moderation missed unfetched history](bugs/moderation-missed-unfetched-history.md) | fixed |
| [Muted messages were pushed later](bugs/muted-messages-were-pushed-later.md) | fixed |
| [On a full disk a client stopped reading once its token was due](bugs/a-full-disk-ended-sessions.md) | fixed |
| [One entry spoilt all direct chats](bugs/one-entry-spoilt-all-direct-chats.md) | fixed |
| [One file overfilled the cache](bugs/one-file-overfilled-the-cache.md) | fixed |
| [One push rule erased the others](bugs/one-push-rule-erased-the-others.md) | fixed |
| [Only 2,048 hidden messages came back](bugs/only-2048-hidden-messages-came-back.md) | fixed |
| [Other rooms cut an unread count to 200](bugs/other-rooms-cut-an-unread-count-to-200.md) | fixed |
| [Other servers read the names of devices](bugs/other-servers-read-the-names-of-devices.md) | fixed |
| [Presence denied a shared room during partial state](bugs/presence-denied-a-shared-room-during-partial-state.md) | fixed |
| [Reasons and names reached the wrong readers](bugs/reasons-and-names-reached-the-wrong-readers.md) | fixed |
| [Receipts for invented threads had no bound](bugs/receipts-for-invented-threads-had-no-bound.md) | fixed |
| [Redacting a user stopped at a second first join](bugs/redacting-a-user-stopped-at-a-second-first-join.md) | fixed |
| [Restricted users kept OpenID and email](bugs/restricted-users-kept-openid-and-email.md) | fixed |
| [Scrolling forward from a link skipped one side of a fork](bugs/scrolling-forward-skipped-one-side-of-a-fork.md) | fixed |
| [Servers enforced different ACLs after a redaction](bugs/a-redacted-acl-differed-between-servers.md) | fixed |
| [Single sign-on linked the wrong account](bugs/single-sign-on-linked-the-wrong-account.md) | fixed |
| [Small bounds hid branches and messages](bugs/small-bounds-hid-branches-and-messages.md) | fixed |
| [Some failed logins left no line](bugs/failed-logins-of-locked-and-closed-accounts-leave-no-line.md) | fixed |
| [Sticky events never came if they were asked for later](bugs/sticky-events-never-came-if-asked-for-later.md) | fixed |
| [Synapse dropped our messages after a purge](bugs/synapse-dropped-messages-after-a-purge.md) | fixed |
| [Synapse on PostgreSQL could not store some events that we built on](bugs/synapse-on-postgresql-could-not-store-our-events.md) | fixed |
| [Synapse's users kept encrypting for devices that were logged out](bugs/synapses-users-kept-encrypting-for-devices-that-were-logged-out.md) | fixed |
| [The context of a message from partial state had today's state](bugs/the-context-of-a-message-from-partial-state-had-todays-state.md) | fixed |
| [The names of lost accounts were free](bugs/lost-names-were-free.md) | fixed |
| [The new device of an invitee was not announced](bugs/the-new-device-of-an-invitee-was-not-announced.md) | fixed |
| [The older form of a login by email was refused](bugs/the-older-form-of-an-email-login-was-refused.md) | fixed |
| [The oldest thread receipts were deleted](bugs/the-oldest-thread-receipts-were-deleted.md) | fixed |
| [Two invites that crossed outlasted a ban](bugs/two-invites-that-crossed-outlasted-a-ban.md) | fixed |
| [`initial_state` got invites past the rate and the block](bugs/initial-state-gets-invites-past-the-rate-and-the-block.md) | fixed |
| [`wade migrate` never finished on a database that held no server](bugs/migrate-of-an-unstarted-database-can-never-finish.md) | fixed |
| [`wade restored` as root turned off the check for lost commits](bugs/restored-as-root-turns-off-the-check-for-lost-commits.md) | fixed |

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
