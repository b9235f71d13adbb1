# Files are streamed to a folder, and images are decoded one at a time

## The problem

A small server has 1 GiB of memory, and any user of any server can make it fetch a file or draw a thumbnail. A PNG of 109 kB can hold
30,000 by 30,000 pixels. A file's name, type and URI are all chosen by strangers. And an upload that was acknowledged must survive a crash.

## Options

None of the rivals was built.

| question | rejected | chosen |
|---|---|---|
| Where do the bytes live? | In the database. One backup would cover them, but a file of 50 MiB would pass through the commit that every room shares. | In a folder, with a row for each file. The file is synced before its row is committed, and a row is removed before its file. |
| What is a file called on disk? | Its media ID, which must then be checked on every path for `..` and its relatives. | A random name. Nothing that a caller chooses is ever part of a path. |
| When are thumbnails made? | At the upload, in every size. Most are never looked at, and encrypted files have none. | On request, in the nearest of ten sizes, so that nobody can fill the cache with one image. |
| What decodes them? | A C library or another program, which an operator would have to install and keep patched. | The `image` crate, which checks the size before it decodes a pixel. |
| How long are other servers' files kept? | For ever, or for a fixed time. Neither bounds the disk. | In a cache of fixed size, from which the longest unused are dropped. |

## The choice

It came in `ddd6ec7`. Downloads need an access token unless the operator says otherwise, and are served with headers that keep a browser from running them.
No file is held in memory except to make its thumbnail. A decoded image may take 168 MiB, and users take turns at one decoder.

One run on a busy machine, with a thumbnail of 800 by 600:

| image | first request | later requests | the server's peak memory |
|---|---|---|---|
| none | | | 41 MiB |
| JPEG, 12 megapixels | 195 ms | 0.5 ms | 77 MiB |
| JPEG, 48 megapixels | 263 ms | 0.5 ms | 182 MiB |
| PNG, 900 megapixels in 109 kB | refused in 1 ms | | no more |

## What failed

- The first limit counted only the decoded pixels. A progressive JPEG's decoder, and those of other formats, also keep the image in a form of their own, of up to twice that
  size. Those now count three times, and there is one decoder (`ff0ddd5`).
- Three times was too much for the usual progressive JPEG, whose colour has a quarter of the samples, and refused one of 24 megapixels. Its frame header says how many samples there are, so
  those are now counted. Raising the limit instead would have cost every small server 60 MiB more at worst.
- We fell back on the old, unauthenticated download only when a server said that it did not know the new one. Some answer with a bare 400 instead (`b686479`).

## Whether it still stands

Yes. `wade backup` copies the uploads, and a standby must share the folder ([or it does not start](bugs/a-failover-lost-the-uploads.md)). Thumbnails of animations are still images, and there are no previews of links.
