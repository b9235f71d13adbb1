# The replicated recipe did not start

**How it showed.** `deploy/replicated/one-machine` started the database and then waited for ever. Both Wade processes had exited with
"unknown setting `WADE_PASSWORD`".

**Cause.** The script exported the password of the database's role under that name, which Wade takes for a misspelt setting. The lab runs the
recipe's other files, but not this script.

**Fix.** The variable is `ROLE_PASSWORD`. The script gives up if a part ends while it starts the others.

**Test.** `no_variable_of_the_replicated_recipe_is_taken_for_a_misspelt_setting`.

**Cost.** Whoever runs `database-node`, or has a `passwords` file from before, must rename the variable.
