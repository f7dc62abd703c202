#include "workload/scenario.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <cmath>
#include <map>
#include <set>

#include "base/parallel.h"
#include "base/toml_table.h"
#include "workload/text_file.h"

namespace ff {
namespace {

constexpr std::size_t kMaxJobs = 16384;
constexpr std::size_t kMaxNameBytes = 200;
constexpr std::uint64_t kMaxAccesses = 500'000'000;
constexpr std::uint64_t kLeastLocalBlocks = 16;
constexpr std::uint32_t kIncastThinkNs = 1000;
constexpr std::uint64_t kMaxRows = std::uint64_t{1} << 28;
constexpr std::size_t kMaxBatchRows = std::size_t{1} << 20;
constexpr double kMaxMs = 86'400'000;

// Where a job's steps come from. Jobs that replay the same file share one.
struct Source {
  TomlTable table;
  std::filesystem::path file;
  const Generator* generator = nullptr;
  GeneratorOptions options;
  std::string data;  // Starts the names of a generator's regions.
  ServerId server = kNoServer;
  std::optional<std::size_t> incast;  // A region.
  std::vector<RegionSpec> regions;
  std::shared_ptr<Trace> trace = std::make_shared<Trace>();
};

// A job's rows, until its batches have been worked out.
struct RowSource {
  RowProgram program;
  double updates = 0;
  std::shared_ptr<RowJob> job = std::make_shared<RowJob>();
};

void refuse_keys(const TomlTable& table, TomlTable::Keys keys, std::string_view kind) {
  for (const std::string_view key : keys) {
    if (table.has(key)) table.reject(key, "{} does not go with {}", key, kind);
  }
}

std::size_t read_row_bytes(const TomlTable& table, std::size_t fallback) {
  const auto bytes = table.number("row_bytes", kLeastRowBytes, kMostRowBytes, fallback);
  if (bytes % 8 != 0) table.reject("row_bytes", "row_bytes must be a multiple of 8");
  return bytes;
}

std::string read_name(const TomlTable& table, std::string_view key,
                      const std::optional<std::string>& fallback = {}) {
  std::string name = table.text(key, fallback);
  if (name.size() > kMaxNameBytes || std::ranges::any_of(name, absl::ascii_iscntrl)) {
    table.reject(key, "{} must be at most {} bytes, with no control characters", key,
                 kMaxNameBytes);
  }
  return name;
}

std::uint16_t read_index(const TomlTable& table, std::string_view key, std::size_t count) {
  const auto index = table.number<std::int64_t>(key, 0, std::numeric_limits<std::int32_t>::max());
  if (static_cast<std::size_t>(index) >= count) {
    table.reject(key, "{0} {1} is out of range: the cluster has {0}s 0 to {2}", key, index,
                 count - 1);
  }
  return static_cast<std::uint16_t>(index);
}

std::size_t read_count(const TomlTable& table, std::string_view key, std::size_t most,
                       std::size_t fallback, double factor) {
  const auto count = static_cast<double>(table.number<std::size_t>(key, 1, most, fallback));
  const std::size_t scaled = std::max(1L, std::lround(count * factor));
  if (scaled > most) table.reject(key, "{} comes to {}, and {} is the most", key, scaled, most);
  return scaled;
}

// Two thirds of the way through, the job ends its only phase and reads the region through.
void add_incast(Trace& trace, std::size_t region, std::uint64_t blocks) {
  std::erase_if(trace, [](const Step& step) { return step.op == Op::kPhase; });
  Trace scan(blocks + 1);
  scan.front().op = Op::kPhase;
  for (std::uint32_t block = 0; block < blocks; ++block) {
    scan[block + 1].block = block;
    scan[block + 1].think_ns = kIncastThinkNs;
    scan[block + 1].region = region;
  }
  const auto at = std::find_if(trace.begin() + std::ssize(trace) * 2 / 3, trace.end(),
                               [](const Step& step) { return step.op != Op::kBatchRead; });
  trace.insert(at, scan.begin(), scan.end());
}

std::uint64_t shortened(std::uint64_t count, double length, std::uint64_t least) {
  return std::max(least, static_cast<std::uint64_t>(static_cast<double>(count) * length));
}

void shorten(GeneratorOptions& options, const Generator& generator, double length) {
  if (length == 1) return;
  options.blocks = shortened(options.blocks != 0 ? options.blocks : generator.default_blocks,
                             length, kMinGeneratedBlocks);
  if (options.accesses != 0) options.accesses = shortened(options.accesses, length, 1);
}

Help read_help(const TomlTable& job) {
  const std::string help = job.text("help", "none");
  if (help == "hints") return Help::kHints;
  if (help == "batches") return Help::kBatches;
  if (help != "none") job.reject("help", "help must be none, hints or batches");
  return Help::kNone;
}

std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0;
  for (const char c : text) hash = mix(hash + static_cast<unsigned char>(c));
  return hash;
}

void slow_down(Trace& trace, double slowdown) {
  if (slowdown == 1) return;
  Trace slow;
  slow.reserve(trace.size());
  for (const Step& step : trace) append_step(slow, step, std::llround(step.think_ns * slowdown));
  trace = std::move(slow);
}

class ScenarioReader {
 public:
  ScenarioReader(const std::filesystem::path& file, const ScenarioOverrides& overrides)
      : directory_(file.parent_path()), overrides_(overrides) {
    scenario_.name = file.stem().string();
  }

  Scenario read(const toml::table& document) {
    const TomlTable root(document, "the scenario",
                         {"cluster", "region", "job", "flooder", "fault"});
    read_cluster(root.table("cluster", {"servers", "nodes", "racks", "link_gbps", "delay_us",
                                        "jitter_us", "slowdown"}));
    for (const TomlTable& region : root.tables(
             "region", {"name", "blocks", "sealed", "server", "row_bytes", "min_servers"})) {
      read_region(region);
    }
    declared_regions_ = scenario_.regions.size();
    for (const TomlTable& job : root.tables(
             "job",
             {"name",          "tenant", "weight",   "node",     "cache_blocks", "trace",
              "start_ms",      "class",  "count",    "local",    "barrier",      "generator",
              "data",          "blocks", "accesses", "seed",     "think_scale",  "help",
              "label_streams", "file",   "server",   "incast",   "program",      "rows",
              "row_bytes",     "batch",  "skew",     "think_ns", "updates",      "min_servers"})) {
      read_jobs(job);
    }
    for (const std::string& name : overrides_.only) {
      if (!table_names_.contains(name)) root.reject("job", "no job is named {}", excerpt(name));
    }
    if (scenario_.jobs.empty()) root.reject("job", "the scenario has no [[job]]");
    for (const TomlTable& flooder :
         root.tables("flooder", {"tenant", "weight", "node", "region", "accuracy"})) {
      read_flooder(flooder);
    }
    for (const TomlTable& fault :
         root.tables("fault", {"kind", "server", "rack", "at_ms", "duration_ms"})) {
      read_fault(fault);
    }
    make_traces();
    make_batches();
    size_caches();
    return std::move(scenario_);
  }

 private:
  void read_cluster(const TomlTable& table) {
    ClusterSpec& cluster = scenario_.cluster;
    cluster.servers = read_count(table, "servers", kMaxServers, cluster.servers, overrides_.size);
    written_nodes_ = read_count(table, "nodes", kMaxNodes, cluster.nodes, 1);
    cluster.nodes = read_count(table, "nodes", kMaxNodes, cluster.nodes, overrides_.size);
    if (table.has("racks")) cluster.racks = read_count(table, "racks", kMaxServers, 0, 1);
    cluster.slowdown = table.number("slowdown", 1.0, 1e4, 1);
    cluster.link_gbps = table.number("link_gbps", 0.001, 1e4, cluster.link_gbps) / cluster.slowdown;
    cluster.delay_us = table.number("delay_us", 0.0, 1e5, cluster.delay_us) * cluster.slowdown;
    cluster.jitter_us = table.number("jitter_us", 0.0, 1e5, 0) * cluster.slowdown;
  }

  [[nodiscard]] ServerId read_server(const TomlTable& table) const {
    return table.has("server") ? read_index(table, "server", scenario_.cluster.servers) : kNoServer;
  }

  [[nodiscard]] std::uint32_t read_min_servers(const TomlTable& table) const {
    return read_count(table, "min_servers", kMaxServers, 1, overrides_.size);
  }

  [[nodiscard]] Nanos read_ms(const TomlTable& table, std::string_view key) const {
    return std::llround(table.number(key, 0.0, kMaxMs) * kMillisecond * scenario_.cluster.slowdown);
  }

  [[nodiscard]] std::filesystem::path read_path(const TomlTable& table,
                                                std::string_view key) const {
    std::filesystem::path file = directory_ / table.text(key);
    try {
      require_readable(file);
    } catch (const Error& error) {
      table.reject(key, "{}", error.what());
    }
    return file;
  }

  void read_region(const TomlTable& table) {
    const RegionSpec region{.name = read_name(table, "name"),
                            .blocks = table.number<std::uint64_t>("blocks", 1, kMaxScenarioBlocks),
                            .sealed = table.flag("sealed"),
                            .server = read_server(table),
                            .row_bytes = read_row_bytes(table, 0)};
    if (region.row_bytes != 0 && region.units() > kMaxRows) {
      table.reject("blocks", "a table has {} rows at most", kMaxRows);
    }
    if (region_indexes_.contains(region.name)) {
      table.reject("name", "two regions are named '{}'", region.name);
    }
    add_region(table, region);
  }

  // Returns the region's index. Generators that name the same data share its regions.
  std::size_t add_region(const TomlTable& table, const RegionSpec& region) {
    const auto [entry, added] = region_indexes_.emplace(region.name, scenario_.regions.size());
    if (added) scenario_.regions.push_back(region);
    if (scenario_.regions.size() > kMaxScenarioRegions) {
      table.reject("name", "a scenario has {} regions at most", kMaxScenarioRegions);
    }
    RegionSpec& known = scenario_.regions[entry->second];
    if (known.blocks != region.blocks || known.server != region.server ||
        known.row_bytes != region.row_bytes) {
      table.reject("data", "region '{}' already has another size, server or row size", region.name);
    }
    known.sealed = known.sealed && region.sealed;
    known.min_servers = std::max(known.min_servers, read_min_servers(table));
    return entry->second;
  }

  [[nodiscard]] std::size_t read_region_name(const TomlTable& table, std::string_view key) const {
    const auto found = region_indexes_.find(table.text(key));
    if (found == region_indexes_.end())
      table.reject(key, "no [[region]] is named {}", excerpt(table.text(key)));
    return found->second;
  }

  // A node keeps its place in the cluster when that is made larger or smaller.
  [[nodiscard]] NodeId read_node(const TomlTable& table, std::size_t copy = 0) const {
    const double first = read_index(table, "node", written_nodes_) * overrides_.size;
    return static_cast<NodeId>((static_cast<std::size_t>(first) + copy) % scenario_.cluster.nodes);
  }

  void read_flooder(const TomlTable& table) {
    scenario_.flooders.push_back({.tenant = read_tenant(table, table.text("tenant")),
                                  .node = read_node(table),
                                  .region = read_region_name(table, "region"),
                                  .accuracy = table.number("accuracy", 0.0, 1.0)});
  }

  void read_fault(const TomlTable& table) {
    const std::string kind = table.text("kind");
    if (kind != "kill" && kind != "pause") table.reject("kind", "kind must be kill or pause");
    for (const ServerId server : read_victims(table)) {
      scenario_.faults.push_back(
          {.kind = kind == "kill" ? FaultSpec::Kind::kKill : FaultSpec::Kind::kPause,
           .server = server,
           .at_ns = std::llround(static_cast<double>(read_ms(table, "at_ms")) * overrides_.length),
           .duration_ns = table.has("duration_ms") ? read_ms(table, "duration_ms") : kNever});
    }
  }

  [[nodiscard]] std::vector<ServerId> read_victims(const TomlTable& fault) const {
    const ClusterSpec& cluster = scenario_.cluster;
    if (!fault.has("rack")) return {read_index(fault, "server", cluster.servers)};
    if (fault.has("server")) fault.reject("rack", "a fault has either a server or a rack");
    if (cluster.racks == 0) fault.reject("rack", "the cluster has no racks");
    std::vector<ServerId> servers;
    for (std::size_t server = read_index(fault, "rack", cluster.racks); server < cluster.servers;
         server += cluster.racks) {
      servers.push_back(static_cast<ServerId>(server));
    }
    return servers;
  }

  // A table with a count stands for that many jobs, on consecutive nodes.
  void read_jobs(const TomlTable& table) {
    const std::string name = read_name(table, "name");
    table_names_.insert(name);
    if (!overrides_.only.empty() && std::ranges::count(overrides_.only, name) == 0) return;
    if (std::ranges::count(
            std::array{table.has("trace"), table.has("generator"), table.has("program")}, true) !=
        1) {
      table.reject("trace", "job '{}' needs either a trace or a generator, or a program of rows",
                   name);
    }
    if (table.has("cache_blocks") == table.has("local")) {
      table.reject("local", "job '{}' needs either cache_blocks or local", name);
    }
    const auto count = table.has("count") ? read_count(table, "count", kMaxJobs, 1,
                                                       overrides_.size * overrides_.crowd)
                                          : 1;
    if (scenario_.jobs.size() + count > kMaxJobs) {
      table.reject("count", "a scenario has {} jobs at most", kMaxJobs);
    }
    for (std::size_t copy = 0; copy < count; ++copy) {
      read_job(table, table.has("count") ? fmt::format("{}-{}", name, copy) : name, copy);
    }
  }

  void read_job(const TomlTable& table, const std::string& name, std::size_t copy) {
    if (!job_names_.insert(name).second) table.reject("name", "two jobs are named '{}'", name);
    JobSpec& job = scenario_.jobs.emplace_back(JobSpec{
        .name = name,
        .tenant = read_tenant(table, name),
        .node = read_node(table, copy),
        .cache_blocks = table.number<std::uint64_t>("cache_blocks", 1, kMaxScenarioBlocks, 0),
        .start_ns = table.has("start_ms") ? read_ms(table, "start_ms") : 0});
    table.has("program") ? add_rows(table, job) : add_trace(table, job);
    job.job_class = read_name(table, "class", job.job_class);
    local_fractions_.push_back(overrides_.local.value_or(table.number("local", 1e-4, 2.0, 0)));
  }

  void add_trace(const TomlTable& table, JobSpec& job) {
    refuse_keys(table, {"rows", "row_bytes", "batch", "skew", "think_ns", "updates"},
                "a job that reads blocks");
    const Source& source = table.has("trace") ? add_file(table) : add_generator(table, job.name);
    job.job_class = source.generator != nullptr ? source.generator->job_class : "trace";
    job.barrier = table.has("barrier") ? read_name(table, "barrier")
                  : source.incast      ? table.text("incast")
                                       : "";
    job.trace = source.trace;
  }

  [[nodiscard]] std::uint64_t read_seed(const TomlTable& table, const std::string& job_name) const {
    return mix(hash_text(job_name)) + table.number<std::uint64_t>("seed", 0, 1ULL << 62, 0) +
           overrides_.seed;
  }

  [[nodiscard]] RowProgram read_program(const TomlTable& table) const {
    constexpr std::uint64_t kLeastRows = 1024;
    const auto rows = table.number<std::uint64_t>("rows", kLeastRows, kMaxRows, 1 << 20);
    const auto reads = table.number<std::uint64_t>("accesses", 1, kMaxAccesses, 2 * rows);
    RowProgram program{.name = table.text("program"),
                       .rows = shortened(rows, overrides_.length, kLeastRows),
                       .reads = shortened(reads, overrides_.length, 1),
                       .batch = table.number<std::size_t>("batch", 1, kMaxBatchRows, 1024),
                       .skew = table.number("skew", 0.0, 4.0, RowProgram().skew)};
    if (std::ranges::count(std::array{"serve", "train", "sample", "walk"}, program.name) == 0) {
      table.reject("program", "unknown program {}. Choose from: serve train sample walk",
                   excerpt(program.name));
    }
    if (program.skew == 1) table.reject("skew", "skew may be above or below 1, but not 1");
    return program;
  }

  void add_rows(const TomlTable& table, JobSpec& job) {
    refuse_keys(table, {"blocks", "think_scale", "label_streams", "file", "barrier", "incast"},
                "a program of rows");
    RowSource source{read_program(table), table.number("updates", 0.0, 1.0, 0)};
    const std::string data = read_name(table, "data", job.name);
    source.program.seed = hash_text(data) + overrides_.seed;
    source.program.query_seed = read_seed(table, job.name);
    const std::size_t row_bytes = read_row_bytes(table, 256);
    if (source.updates != 0 && kBlockBytes % row_bytes != 0) {
      table.reject("updates",
                   "updates need rows that never span blocks: make row_bytes a power of 2");
    }
    const bool can_look_ahead = source.program.can_look_ahead();
    *source.job = {
        .region = add_region(
            table, {.name = data + ".rows",
                    .blocks = (source.program.rows * row_bytes + kBlockBytes - 1) / kBlockBytes,
                    .sealed = source.updates == 0,
                    .server = read_server(table),
                    .row_bytes = row_bytes}),
        .think_ns = table.number("think_ns", 0.0, 1e9, 200) * scenario_.cluster.slowdown,
        .has_hints = overrides_.help.value_or(read_help(table)) == Help::kHints && can_look_ahead};
    job.job_class = can_look_ahead ? "embedding rows" : "graph rows";
    job.trace = std::make_shared<Trace>();
    job.rows = row_sources_.emplace_back(std::move(source)).job;
  }

  std::size_t read_tenant(const TomlTable& table, const std::string& job_name) {
    const std::string name = read_name(table, "tenant", job_name);
    const auto [entry, added] = tenant_indexes_.emplace(name, scenario_.tenants.size());
    if (added) scenario_.tenants.push_back({.name = name});
    if (table.has("weight")) {
      const double weight = table.number("weight", 0.001, 1000.0);
      double& known = scenario_.tenants[entry->second].weight;
      if (!weighted_tenants_.insert(name).second && weight != known) {
        table.reject("weight", "weight {} conflicts with the weight {} that tenant '{}' has above",
                     weight, known, name);
      }
      known = weight;
    }
    return entry->second;
  }

  const Source& add_file(const TomlTable& table) {
    for (const char* key : {"data", "blocks", "accesses", "seed", "think_scale", "help",
                            "label_streams", "file", "server", "barrier", "incast"}) {
      if (table.has(key)) table.reject(key, "{} goes with a generator, not with a trace", key);
    }
    const std::filesystem::path file = read_path(table, "trace");
    const auto known = std::ranges::find(sources_, file, &Source::file);
    return known != sources_.end() ? *known : sources_.emplace_back(Source{table, file});
  }

  const Source& add_generator(const TomlTable& table, const std::string& job_name) {
    Source source{table};
    source.generator = find_generator(table.text("generator"));
    if (source.generator == nullptr) {
      std::string names;
      for (const Generator& generator : generators()) (names += " ") += generator.name;
      table.reject("generator", "unknown generator {}. Choose from:{}",
                   excerpt(table.text("generator")), names);
    }
    if (source.generator->file == Generator::File::kNone && table.has("file")) {
      table.reject("file", "generator '{}' takes no file", source.generator->name);
    }
    source.data = read_name(table, "data", job_name);
    source.server = read_server(table);
    if (table.has("incast")) source.incast = read_region_name(table, "incast");
    source.options = {.blocks = table.number<std::uint64_t>("blocks", kMinGeneratedBlocks,
                                                            kMaxGeneratedBlocks, 0),
                      .accesses = table.number<std::uint64_t>("accesses", 1, kMaxAccesses, 0),
                      .data_seed = hash_text(source.data) + overrides_.seed,
                      .seed = read_seed(table, job_name),
                      .think_scale = table.number("think_scale", 0.0, 1e4, 1),
                      .help = overrides_.help.value_or(read_help(table)),
                      .label_streams = table.flag("label_streams")};
    shorten(source.options, *source.generator, overrides_.length);
    if (table.has("file") || source.generator->file == Generator::File::kRequired) {
      source.options.file = read_path(table, "file");
    }
    return sources_.emplace_back(std::move(source));
  }

  void make_traces() {
    parallel_for(sources_.size(), usable_cores(), [&](std::size_t i) {
      Source& source = sources_[i];
      Workload workload;
      if (source.generator != nullptr) {
        workload = generate(*source.generator, source.options);
      } else {
        const auto declared = std::span(scenario_.regions).first(declared_regions_);
        workload.regions.assign(declared.begin(), declared.end());
        workload.trace = read_trace(source.file, workload.regions);
        if (!declared.empty()) workload.regions.clear();
      }
      source.regions = std::move(workload.regions);
      *source.trace = std::move(workload.trace);
      slow_down(*source.trace, scenario_.cluster.slowdown);
    });
    for (Source& source : sources_) {
      if (!source.regions.empty()) adopt_regions(source);
      for (const Step& step : *source.trace) {
        if (const RegionSpec& region = scenario_.regions[step.region];
            region.row_bytes != 0 && step.is_access()) {
          source.table.reject(
              "name", "region '{}' is a table, which only programs of rows and flooders read",
              region.name);
        }
      }
    }
  }

  void make_batches() {
    parallel_for(row_sources_.size(), usable_cores(), [&](std::size_t i) {
      const RowSource& source = row_sources_[i];
      source.job->batches = plan_batches(source.program, source.updates);
    });
  }

  void adopt_regions(Source& source) {
    std::vector<std::size_t> indexes;
    for (RegionSpec& region : source.regions) {
      if (source.generator != nullptr) {
        region.name = source.data + "." + region.name;
        region.server = source.server;
      } else if (const auto known = region_indexes_.find(region.name);
                 known != region_indexes_.end()) {
        std::uint64_t& blocks = scenario_.regions[known->second].blocks;
        blocks = region.blocks = std::max(blocks, region.blocks);
      }
      indexes.push_back(add_region(source.table, region));
    }
    for (Step& step : *source.trace) step.region = indexes[step.region];
    if (source.incast)
      add_incast(*source.trace, *source.incast, scenario_.regions[*source.incast].blocks);
  }

  void size_caches() {
    parallel_for(scenario_.jobs.size(), usable_cores(), [&](std::size_t i) {
      if (local_fractions_[i] == 0) return;
      JobSpec& job = scenario_.jobs[i];
      const std::uint64_t data_blocks =
          job.rows ? scenario_.regions[job.rows->region].blocks : count_footprint(*job.trace);
      const double blocks = local_fractions_[i] * static_cast<double>(data_blocks);
      job.cache_blocks = std::max(kLeastLocalBlocks, static_cast<std::uint64_t>(blocks));
    });
  }

  std::filesystem::path directory_;
  const ScenarioOverrides& overrides_;
  Scenario scenario_;
  std::size_t written_nodes_ = 0;
  std::size_t declared_regions_ = 0;  // They come first.
  std::vector<Source> sources_;
  std::vector<RowSource> row_sources_;
  std::vector<double> local_fractions_;  // By job. Zero where cache_blocks is given.
  std::map<std::string, std::size_t> region_indexes_;
  std::map<std::string, std::size_t> tenant_indexes_;
  std::set<std::string> weighted_tenants_;
  std::set<std::string> table_names_;
  std::set<std::string> job_names_;
};

// FILE.csv, or FILE.csv.2 as a recording's later jobs are named.
bool is_trace(const std::filesystem::path& file) {
  const auto is_csv = [](const std::filesystem::path& name) {
    return absl::AsciiStrToLower(name.extension().string()) == ".csv";
  };
  return file.extension() != ".toml" && (is_csv(file) || is_csv(file.stem()));
}

toml::table scenario_of_one(const std::filesystem::path& trace) {
  const toml::table job{{"name", trace.stem().string()},
                        {"node", 0},
                        {"local", 0.25},
                        {"trace", trace.filename().string()}};
  return toml::table{{"cluster", toml::table{{"servers", 2}, {"nodes", 1}}},
                     {"job", toml::array{job}}};
}

}  // namespace

std::uint64_t count_writes(const Scenario& scenario) {
  std::uint64_t writes = 0;
  for (const JobSpec& job : scenario.jobs) {
    writes +=
        std::ranges::count_if(*job.trace, [](const Step& step) { return step.op == Op::kWrite; });
    if (!job.rows) continue;
    for (const RowJob::Batch& batch : job.rows->batches) writes += batch.updated.size();
  }
  return writes;
}

std::vector<BlockKey> written_blocks(const Scenario& scenario) {
  absl::flat_hash_set<BlockKey> written;
  for (const JobSpec& job : scenario.jobs) {
    for (const Step& step : *job.trace) {
      if (step.op == Op::kWrite) written.insert(step.key());
    }
    if (!job.rows) continue;
    const std::uint32_t block_rows = kBlockBytes / scenario.regions[job.rows->region].row_bytes;
    for (const RowJob::Batch& batch : job.rows->batches) {
      for (const std::uint32_t row : batch.updated) written.insert(job.rows->key(row / block_rows));
    }
  }
  return {written.begin(), written.end()};
}

std::uint64_t count_steps(const Scenario& scenario) {
  std::uint64_t steps = 0;
  for (const JobSpec& job : scenario.jobs) steps += job.steps();
  return steps;
}

Scenario load_scenario(const std::filesystem::path& file, const ScenarioOverrides& overrides) {
  require_readable(file);
  return ScenarioReader(file, overrides)
      .read(is_trace(file) ? scenario_of_one(file) : TomlTable::parse(file));
}

}  // namespace ff
