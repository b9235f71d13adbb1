# Slips in the settings were accepted in silence

**Found by** a model testing the operator's tools.

**How it showed.** A `media.dir` of `~` made a folder of that name, and a space after `client.public_url` went into every link.

**The cause.** Only `data_dir` was checked, and a URL was checked after parsing but used as written.

**The fix.** Folders, URLs and secrets each have one reader that checks them.

**The test.** `a_wrong_value_is_named_in_one_line` and `spaces_around_a_url_are_no_part_of_it`.
