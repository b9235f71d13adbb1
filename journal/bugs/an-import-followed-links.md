# An import followed links out of the media folder

**How it showed.** An upload in Synapse's media folder that was a link to `homeserver.yaml` was copied, and anybody with an account could download it.

**Cause.** The file was opened by its name.

**Fix.** A file whose real path is outside `local_content`, or its server's folder of `remote_content`, is left behind and reported. Those folders may themselves be links.

**Test.** `an_import_follows_no_link_out_of_the_media_folder`.

**Cost.** Whoever has spread those folders' subfolders over several disks by links must mount them instead.
