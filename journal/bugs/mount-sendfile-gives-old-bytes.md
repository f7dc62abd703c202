# `sendfile` and mappings gave old bytes of a writable region

**Found by.** Independent testing of the mount.

**How it showed.** A second `sendfile` from one descriptor missed an acknowledged write. So did `numpy.load(mmap_mode="r")` of a table.

**Cause.** It reads through the kernel's cache, and doesn't ask the mount for a page that is there.

**Fix.** The kernel gets no page of an unsealed region. Keeping such pages fresh would make every writer wait for every mount's kernel, even a stopped one.

That alone ends a mapping with `SIGBUS`, so a refusal of `mmap` was looked for.

| option | outcome |
|---|---|
| `direct_io` without `FUSE_DIRECT_IO_ALLOW_MMAP` | That flag is for the whole mount, so sealed files couldn't be mapped shared either. Nor does it stop a private mapping. |
| Refuse the open | A reader's open is a mapper's. |
| **A backing file that can't be mapped** | Kept. With both passthrough and `direct_io`, reads come to the mount and `mmap` goes to that file. A namespace's file in /proc gives `ENODEV`, and can't be read either, so no mistake could return its bytes. |

The kernel allows backing files only with `CAP_SYS_ADMIN`, so other mounts still give `SIGBUS`. It opens the backing file with the program's flags, which is why `O_DIRECT` is refused.

**Tests.** `test_sendfile_gives_no_old_bytes_of_one`, `test_a_mapping_of_one_is_refused` and `test_a_mount_without_the_privilege_refuses_each_mapped_page_of_one`, in tests/python/test_mount_tables.py.

**Missed at first.** The first fix refused a page only if /proc showed its caller in `sendfile`, `splice` or `copy_file_range`. That missed pages which a mapping had brought in, and callers that the mount may not trace.
