#include "files/folders.h"

#include <set>

#include "base/error.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "base/printable.h"
#include "controller/names.h"
#include "files/listing.h"
#include "files/progress_bar.h"
#include "files/whole_regions.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// A batch's files share their calls to the controller, and are all open at once. Together the
// threads stay within the usual limit of 1,024 descriptors.
constexpr std::size_t kThreads = 6;
constexpr std::size_t kBatchFiles = 128;
// Old versions go only once their batch is published, and take room until then.
constexpr std::uint64_t kBatchBytes = 32 << 20;

// A file, or an empty folder.
struct Item {
  std::string name;
  fs::path path;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] bool is_folder() const { return name.ends_with('/'); }
};
using Items = std::span<const Item>;

std::string prefix_of(std::string name) {
  if (!name.ends_with('/')) name += '/';
  return name.substr(name.starts_with('/') ? 1 : 0);
}

// "A/A" names none, or its first file would make the folder A, and so change what the rest mean.
bool may_name_a_tenant(const std::string& name) {
  const std::string prefix = prefix_of(name);
  const std::string first = prefix.substr(0, prefix.find('/') + 1);
  return !name.starts_with('/') && prefix != first && !prefix.starts_with(first + first);
}

// As listings spell it. Only the catalog knows whether the name begins with the job's own tenant.
std::string listed_prefix(const fairfetch::Job& job, const std::string& name) {
  std::string prefix = prefix_of(name);
  if (!may_name_a_tenant(name)) return prefix;
  const std::size_t rest = prefix.find('/') + 1;
  const auto own = list_names(job, prefix.substr(rest), Listed::kAllBelow);
  try {
    if (!own.empty() &&
        job.open(prefix.substr(0, rest) + own[0].path).id() == job.open('/' + own[0].path).id())
      return prefix.substr(rest);
  } catch (const Error& error) {
    if (error.status() == FF_UNAVAILABLE) throw;
  }
  return prefix;
}

// Each batch gets a way of its own into the job, since each makes one call at a time.
void copy_all(const fairfetch::Job& job, Items items,
              const std::function<void(const fairfetch::Job&, Items, ProgressBar&)>& copy) {
  std::vector<Items> batches;
  std::uint64_t total = 0;
  for (Items rest = items; !rest.empty(); rest = rest.subspan(batches.back().size())) {
    const std::uint64_t most = total + kBatchBytes;
    std::size_t count = 0;
    while (count < std::min(kBatchFiles, rest.size()) && total < most) {
      total += rest[count++].size_bytes;
    }
    batches.push_back(rest.first(count));
  }
  ProgressBar progress(items.size(), total);
  parallel_for(batches.size(), kThreads, [&](std::size_t at) {
    throw_if_interrupted();
    copy(fairfetch::Job::join(job.token()), batches[at], progress);
  });
}

// `call(names, handles)` is ff_open_many or the like.
template <typename Call>
std::vector<fairfetch::Region> regions_of(Items items, const Call& call) {
  std::vector<const char*> names;
  for (const Item& item : items) names.push_back(item.name.c_str());
  std::vector<ff_region*> handles(items.size());
  fairfetch::check(call(names.data(), handles.data()));  // If it fails, the job closes the others.
  std::vector<fairfetch::Region> regions;
  regions.reserve(handles.size());
  for (ff_region* handle : handles) regions.emplace_back(nullptr, handle);
  return regions;
}

// It refuses what can't be copied before anything is.
std::vector<Item> local_items(const std::string& name, const fs::path& folder) {
  const std::string prefix = prefix_of(name);
  const std::string spelled = may_name_a_tenant(name) ? prefix : '/' + prefix;
  std::vector<Item> items;
  const auto add = [&](const fs::path& path, const std::string& rest, std::uint64_t size_bytes) {
    try {
      check_region_name(prefix + rest);
      check_new_name("region", prefix + rest);
    } catch (const Error& error) {
      fail(FF_INVALID, "{}: {}", printable(path.string()), error.what());
    }
    items.push_back({spelled + rest, path, size_bytes});
  };
  if (fs::is_empty(folder) && !prefix.empty()) add(folder, "", 0);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string rest = entry.path().lexically_relative(folder);
    if (entry.is_regular_file()) {
      add(entry, rest, entry.file_size());
    } else if (entry.is_symlink() || !entry.is_directory()) {
      fail(FF_INVALID, "{} is not a file, a link to a file, or a folder",
           printable(entry.path().string()));
    } else if (fs::is_empty(entry)) {
      add(entry, rest + '/', 0);
    }
  }
  std::ranges::sort(items, {}, &Item::name);
  return items;
}

void put_batch(const PutShape& shape, const fairfetch::Job& job, Items items,
               ProgressBar& progress) {
  std::vector<Input> inputs;
  std::vector<ff_region_options> options;
  std::vector<std::size_t> row_bytes;
  for (const Item& item : items) {
    const Input& input = inputs.emplace_back(Place{item.is_folder() ? "/dev/null" : item.path});
    options.push_back(shape.options_for(input));
    row_bytes.push_back(shape.row_bytes_of(input));
  }
  std::vector<fairfetch::Region> regions;
  if (std::ranges::max(row_bytes) == 0) {
    regions = regions_of(items, [&](const char* const* names, ff_region** handles) {
      return ff_create_many(job.get(), names, options.data(), items.size(), handles, nullptr);
    });
  }
  std::vector<ff_region*> handles;
  for (std::size_t at = 0; at < items.size(); ++at) {
    if (at == regions.size()) {
      regions.push_back(job.create_hidden(items[at].name, options[at], row_bytes[at]));
    }
    load_region(regions[at], [&](std::uint64_t offset, std::span<std::byte> out) {
      inputs[at].read(offset, out);
      progress.add(0, out.size());
    });
    handles.push_back(regions[at].get());
  }
  fairfetch::check(ff_publish_many(handles.data(), handles.size(), nullptr));
  progress.add(items.size(), 0);
}

void get_batch(const fairfetch::Job& job, Items items, ProgressBar& progress) {
  const auto regions = regions_of(items, [&](const char* const* names, ff_region** handles) {
    return ff_open_many(job.get(), names, items.size(), handles, nullptr);
  });
  for (std::size_t at = 0; at < items.size(); ++at) {
    Output output(find_place(items[at].path, STDOUT_FILENO));
    unload_region(regions[at], [&](Bytes bytes) {
      output.append(bytes);
      progress.add(0, bytes.size());
    });
    output.commit();
    progress.add(1, 0);
  }
}

}  // namespace

bool has_folder(const fairfetch::Job& job, const std::string& name) {
  return !list_names(job, listed_prefix(job, name), Listed::kFirstPage).empty();
}

void put_folder(const fairfetch::Job& job, const std::string& name, const fs::path& folder,
                const PutShape& shape) {
  if (name.empty()) fail(FF_INVALID, "a folder needs a name: '/' is the top one");
  copy_all(job, local_items(name, folder), std::bind_front(put_batch, shape));
}

void get_folder(const fairfetch::Job& job, const std::string& name, const fs::path& folder) {
  if (folder == "-") fail(FF_INVALID, "'{}' is a folder, so it can't go to standard output", name);
  const std::string prefix = listed_prefix(job, name);
  std::vector<Item> files;
  std::set<fs::path> folders;
  for (const Entry& entry : list_names(job, prefix, Listed::kAllBelow)) {
    const fs::path path = folder / entry.path.substr(prefix.size());
    folders.insert(path.parent_path());
    if (!entry.is_folder()) files.push_back({'/' + entry.path, path, entry.size_bytes});
  }
  if (folders.empty()) fail(FF_NOT_FOUND, "there is no folder '{}'", printable(name));
  for (const Item& file : files) {
    if (!folders.contains(file.path)) continue;
    fail(FF_INVALID, "'{}' is both a region and a folder: rename one", file.name.substr(1));
  }
  for (const fs::path& each : folders) {
    std::error_code error;
    fs::create_directories(each, error);
    if (error) fail(FF_INVALID, "{}: {}", each.string(), error.message());
    Output::sweep(each);
  }
  copy_all(job, files, get_batch);
}

}  // namespace ff
