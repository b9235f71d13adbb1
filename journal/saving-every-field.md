# No saved field of the engine can be forgotten

**The problem.** Each of the engine's records had a handwritten `impl Part`, with a line for each saved field. Only the outermost named all their fields in a pattern. A new field that was left out
further in would compile, work until the next restart, and then be empty. We found no such field, and nothing would have shown one.

**The options.**

| | why not |
|---|---|
| a pattern without `..` in each, by hand | Every name is written twice, and `field: _` still forgets one. |
| a derive macro | It needs a crate of its own, and cannot see whether a field's type is a part. |
| each `Saved` enrols itself with the batch | It needs shared ownership of every value. |

**The choice.** `impl_part!` takes the fields as `parts` and `rest`, and binds them all in one pattern, so a field that is not named does not compile. Nor does a part among the `rest`:
parts implement a marker trait twice, which makes a call of it ambiguous. We tried both mistakes on `RoomHeads`, and each failed to compile.
One way is left, a struct with a `Saved` field that never calls the macro. The tidy test `every_struct_with_a_saved_field_is_a_part` closes that.

**What it gained.** 176 fewer lines in the engine, with the macro counted. What is written is the same, and so were the traces of seeds 0 to 29.

**The cost.** The compiler's words are poor, and point into the macro. "Pattern requires `..`" means that a field is not named, and "type annotations needed" that a part is among the `rest`.
A part inside an `Option` or a `Vec` would pass as one of the `rest`, since only `BTreeMap` is a part by its values.
