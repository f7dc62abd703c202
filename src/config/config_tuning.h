// The tables of the cluster file that tune the daemons: timeouts, the link and threads. Each may be
// left out, since all have defaults.
#pragma once

#include "base/toml_table.h"
#include "config/config.h"

namespace ff {

// `config` must have its servers already, since their default threads depend on how many share a
// host.
void read_tuning(const TomlTable& root, ClusterConfig& config);
toml::table tuning_tables(const ClusterConfig& config);

}  // namespace ff
