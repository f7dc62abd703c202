fairfetch_module(mount ff_files PkgConfig::fuse)
