# A thumbnail of one pixel took 400 MiB

**How it showed.** A WebP file had a canvas of one pixel, and a frame of 16,383 by 16,383.

**Cause.** The budget went by the canvas, and the decoder fills a frame before it compares the two.

**Fix.** The sizes of the file's frames are read first, also inside an animation, and the largest is charged.

**Test.** `a_huge_frame_on_a_canvas_of_one_pixel_is_not_decoded`
