# Everyday requests beside Synapse

One program made the same requests of each server and checked the answers: 100 rooms, a room of 10,000 events, an encrypted room of 100 members, and 2,000 clients in 1,000 rooms.
Each server had the same two cores, with its database. Synapse was one process with presence off.

These are single runs, up to an hour apart, on a machine whose load was 100 to 300, and most of Synapse's had less priority over that load. **Ignore differences under twofold.**
Wade had the changes to [keys](many-keys-at-once.md) and to [waiting clients](what-a-waiting-client-holds.md), and **not yet [those to search, threads, filters, mentions and the directories](reading-without-scanning.md).**

Figures are medians in milliseconds unless the row says otherwise. ✗ means that an answer failed the program's check.

| | Wade, SQLite | Wade, PostgreSQL | Synapse 1.163, PostgreSQL |
|---|---|---|---|
| rooms created in a second | 281 | 201 | 5 |
| invites in a second | 586 | 487 | 17 |
| joins in a second | 541 | 251 | 22 |
| first `/sync`, the first time | 32.4 | 150 | 1721 |
| next `/sync` | 1.11 | 1.65 | 22.7 |
| first sliding sync | 6.85 | 23.4 | 72.5 |
| next sliding sync | 1.6 | 2.01 | 18.9 |
| search in 100 rooms | 11.6 | 122 | 10.5 |
| `/notifications` | 2.98 | 14.4 | 7.08 |
| whole `/hierarchy` | 5.31 | 6.81 | rate-limited |
| public rooms | 2.85 | 8.3 | 14.9 |
| a new name is in 50 rooms; is answered | 79; 64.2 | 267; 234 | 6484; 152 |
| sends in a second, one room | 1953 | 1211 | 48 |
| the same, 100 rooms | 1482 | 1194 | 27 |
| `/members` | 1.67 | 2.77 | 13.6 |
| `/keys/query` | 2.56 | 2.88 | 11.2 |
| `/keys/claim` | 6.82 | 13.4 | 28.5 |
| `/sendToDevice` | 5.65 | 8.3 | 42.6 |
| a push to 100 | 60.7 | 46.5 | 681 |
| upload | 34.2 | 13 | 111 |
| download | 4.76 | 2.05 | 7.47 |
| first thumbnail | 98.1 | 51.6 | 6.07 |
| `/messages` | 3.08 | 8.27 | 33.2 ✗ |
| `/messages`, files only | 23.3 | 42.5 | 33 |
| `/context` | 2.02 | 4.89 | 36.6 ✗ |
| search, a rare word | 7.73 | 22.8 | 24.3 |
| search, a common word | 37.7 | 70.9 | 34.8 |
| `/relations` | 1.99 | 5.5 | 16.2 |
| `/threads` | 12.8 | 91 | 12.1 |
| 10,000 unread: first sync; mentions | 150; 163 | 375; 335 | 154; 6.21 |
| user search | 14.7 | 23.4 | 23.4 |
| 2,000 clients: send to sync at p99; MiB | 51.2; 289 | 70.3; 489 | 43919; 763 ✗ |

Synapse makes thumbnails at the upload, and keeps a device's last answer to a sync, which is why that row has only the first.
Its crowd had 410 of 1,905 deliveries after 30 s. Sliding sync for a crowd, and a restart, were not run.
