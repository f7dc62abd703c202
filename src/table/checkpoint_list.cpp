#include "table/checkpoint_list.h"

#include <set>

#include "base/pack.h"
#include "client/state_names.h"
#include "protocol/checkpoint_names.h"
#include "table/table_reading.h"

namespace ff {
namespace {

constexpr std::string_view kListFormat = "fairfetch checkpoint 1";

struct CheckpointList {
  std::string format;
  TableNames tables;

  FF_FIELDS(format, tables)
};

ListPage resolved_page(const fairfetch::Job& job, const std::string& prefix) {
  check_length(prefix, "name");
  ClientJob& client = job.get()->client;
  const JobCall call{.verb = JobVerb::kList, .query = {.prefix = prefix, .resolves = true}};
  return client.link().call(call, client.call_deadline()).listed;
}

std::optional<fairfetch::Region> open_if_there(const fairfetch::Job& job,
                                               const std::string& name) try {
  return job.open(name);
} catch (const Error& error) {
  if (error.status() != FF_NOT_FOUND) throw;
  return std::nullopt;
}

}  // namespace

// With a name in it, since a tenant's name alone is taken for a folder's.
std::optional<std::string> own_folder(const fairfetch::Job& job, const std::string& folder) {
  std::optional<std::string> own = resolved_page(job, folder + std::string(kBegunMark)).own_prefix;
  if (own) own->resize(own->size() - kBegunMark.size());
  return own;
}

TableNames resolve_tables(const fairfetch::Job& job, std::span<const std::string> names) {
  std::set<std::string> tables;
  for (std::string name : names) {
    if (name.empty()) fail(FF_INVALID, "a table needs a name: '/' is the top folder");
    name.erase(name.find_last_not_of('/') + 1);
    const ListPage page = resolved_page(job, name + '/');
    if (!page.own_prefix || page.names.empty()) {
      const std::string own = '/' + page.own_prefix.value_or("");
      tables.insert(page.own_prefix ? own.substr(0, own.size() - 1) : name);
      continue;
    }
    bool has_any = false;
    job.list('/' + *page.own_prefix, false, [&](const ff_entry& entry) {
      const std::string_view below = entry.name;
      if (entry.kind != FF_REGION_SHARED || below.ends_with('/') || is_state_name(below)) return;
      tables.insert('/' + std::string(below));
      has_any = true;
    });
    if (!has_any) fail(FF_NOT_FOUND, "the folder '{}/' has no writable table", name);
  }
  if (tables.contains("")) fail(FF_NOT_FOUND, "the tenant has no writable table");
  for (const std::string& table : tables) {
    if (!may_be_checkpoints_table(name_of_copy(table)))
      fail(FF_INVALID, "rename '{}' first", name_of_copy(table));
  }
  return {tables.begin(), tables.end()};
}

fairfetch::Region write_list(const fairfetch::Job& job, const std::string& name,
                             const TableNames& tables) {
  const std::string bytes = pack(CheckpointList{std::string(kListFormat), tables});
  fairfetch::Region list = job.create(name, {.size_bytes = bytes.size(), .kind = FF_REGION_SEALED});
  write_at(*list.get(), 0, std::as_bytes(std::span(bytes)));
  return list;
}

TableNames read_list(const fairfetch::Job& job, const std::string& name) {
  constexpr std::uint64_t kMostBytes = 2 * kMostCutRegions * kMaxTextBytes;
  const fairfetch::Region region = job.open(name);
  std::string bytes(std::min(region.info().size_bytes, kMostBytes), '\0');
  require_ok(read_at(*region.get(), 0, std::as_writable_bytes(std::span(bytes))));
  CheckpointList list;
  if (guarded([&] { list = unpack<CheckpointList>(bytes); }) != FF_OK || list.format != kListFormat)
    fail(FF_INVALID, "'{}' is no list of tables that this release can read", name.substr(1));
  return list.tables;
}

// A name that begins with a tenant's may have been given with a slash before it, or without.
TableNames tables_of_copies(const fairfetch::Job& job, const std::string& path,
                            std::span<const std::string> copies) {
  TableNames tables;
  for (const std::string& name : copies) {
    if (is_state_name(name)) continue;  // Its table's copy has it too.
    const std::optional<std::string> own = resolved_page(job, name).own_prefix;
    if (own == name) {
      tables.push_back('/' + name);
      continue;
    }
    const auto table = open_if_there(job, name);
    const fairfetch::Region copy = job.open(fmt::format("/{}{}", path, name));
    if (table && !are_related(table->get()->handle->info(), copy.get()->handle->info())) {
      fail(FF_INVALID,
           "'{}' doesn't say whose table '{}' was, and that name now means another: choose the "
           "table, and give both to job.restore",
           path, name);
    }
    tables.push_back(name);
  }
  return tables;
}

}  // namespace ff
