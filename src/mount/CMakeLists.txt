fairfetch_module(mount ff_files ff_daemon PkgConfig::fuse)
