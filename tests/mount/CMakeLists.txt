fairfetch_tests(mount ff_mount)
