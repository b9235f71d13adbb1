# A search matched scattered letters

**Found by** a model testing clients.

**How it showed.** A Thai or Japanese word found every message that had its letters, in any order.

**The cause.** In scripts without spaces each letter is a word.

**The fix.** The text must also have each run of such letters unbroken.

**The tests.** `a_japanese_word_is_found_only_where_its_letters_stand_together`, `a_word_in_a_script_without_spaces_is_not_found_in_scattered_letters`.
