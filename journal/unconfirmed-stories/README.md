# Stories that are not tests yet

Models testing joins and invites wrote these. Each has broken once or twice, and is among the known issues.
They run on the library of `crates/wade/tests/known_issues/stories`, where each belongs once it has been repeated.
