// Compression of values that never begin as gzip's format does.
#pragma once

#include <string>

namespace ff {

// In gzip's format, unless it is too short for that to be worth while.
std::string gzip_if_long(std::string plain);
// Anything but a sound gzip stream of up to 16 MiB is returned as it is.
std::string gunzip_if_zipped(std::string value);

}  // namespace ff
