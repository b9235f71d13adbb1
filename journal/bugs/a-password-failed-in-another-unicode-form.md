# A password failed in another Unicode form

**Found by** a model testing clients.

**How it showed.** A password with an ñ was refused from a keyboard that composes the letter otherwise.

**The cause.** Only imported hashes were of a normal form.

**The fix.** New hashes are of the NFKC form. Stored ones are of what was typed, so a login also tries the password as typed, composed and decomposed.

**The test.** `a_password_works_in_either_unicode_form_whenever_it_was_set`.

**The cost.** A login takes up to four hashes if its password is not ASCII.
