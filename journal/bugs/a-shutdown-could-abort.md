# A shutdown could end in an abort

**Who found it.** The simulator. Five of its 300 seeds ended with SIGABRT, and no message, since it ignores the panics of a server that it has crashed.

**How it showed.** Only there. By reading, a real server that is stopped with a request under way could end likewise.

**The cause.** A debugger showed it. A request that is dropped unfinished starts a task for its rest. A runtime that has shut down drops that task at once, while `tokio::spawn` still has the thread's context borrowed.
If the request was the last to hold the server's services, that drops the two pools that verify signatures. Each is a runtime, whose drop borrows the context too, and so panics. The second panic is an abort.
Those parts are old. We did not trace which change had made a request the last holder.

**The fix.** Tasks are started through a copy of the runtime's handle, so nothing is borrowed meanwhile.

**The test.** `work_that_owns_a_runtime_may_be_started_after_the_shutdown`, which panicked in the same way before.

**The cost.** One count of a reference for each task.
