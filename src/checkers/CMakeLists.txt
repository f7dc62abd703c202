fairfetch_module(checkers ff_link ff_report)
