# A rotation lost a promotion

**Found by** a model testing the operator's tools.

**How it showed.** After `wade rotate-key` on an old data folder, no admin was left.

**The cause.** Any run since the loss kept promotions from being redone.

**The fix.** Whether an entry is redone depends only on [its number](a-takeover-redid-a-lock-over-a-newer-change.md), which it keeps.

**The test.** The story `a_rotation_on_an_old_data_folder_loses_no_promotion`.
