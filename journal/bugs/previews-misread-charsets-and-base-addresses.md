# Previews misread character sets and base addresses

**Found by** a model testing clients.

**How it showed.** A page that said `CHARSET=windows-1251` had a garbled title. One with `<base href>` lost its image.

**The cause.** Only `charset=` was sought, and `<base>` was not read.

**The fix.** The word is read in either case and before spaces. The image's link is relative to the first base address.

**The test.** `a_character_set_is_read_in_capitals_and_between_spaces` and `a_pages_image_is_sought_from_its_first_base_address`.
