fairfetch_module(mount ff_client PkgConfig::fuse)
