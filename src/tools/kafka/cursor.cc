#include "tools/kafka/cursor.h"

#include <absl/strings/escaping.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/wire.h"
#include "flows/number.h"
#include "flows/schema.h"
#include "flows/text.h"

namespace tidecp::kafka {
namespace {

constexpr size_t kMostCharacters = 1024;  // A cluster takes no longer cursor.

}  // namespace

// The prelude stays, since connections go on whatever befalls the topic.
void Cursor::go_back_to(int64_t offset, int64_t doubted_end, Landmarks landmarks) {
  bearings.doubted_end =
      std::max(doubted_end, bearings.doubted_end > next() ? bearings.doubted_end : 0);
  last = {.offset = offset - 1};
  rows = kAllRows;
  context = std::min(context, offset);
  origin = -1;
  prelude.waited_until = 0;
  bearings.needed = offset;
  bearings.landmarks = std::move(landmarks);
}

// Form 3 is form 2 with the end of the doubt in front. It lasts only as long as that doubt.
std::string Cursor::encode() const {
  const std::string form =
      bearings.doubted_end > next() ? fmt::format("k3.{}", bearings.doubted_end) : "k2";
  const std::string text =
      fmt::format("{}.{}.{}.{}.{}.{}.{}.{}.{}.{}.{:d}.", form, last.offset, rows, context,
                  last.time, last.hash, origin, absl::WebSafeBase64Escape(wire::encode(prelude)),
                  bearings.needed, bearings.first_partitions, bearings.has_flows);
  const size_t room = kMostCharacters - std::min(text.size(), kMostCharacters);
  return text + absl::WebSafeBase64Escape(bearings.landmarks.encode(room * 3 / 4));
}

Cursor Cursor::decode(std::string_view text) {
  std::vector<std::string_view> parts;
  flows::split_into(parts, text, '.', absl::AllowEmpty());
  const auto read = [&]<class T>(size_t at, T& number) {
    const std::optional<T> value = flows::parse_number<T>(parts[at]);
    number = value.value_or(0);
    return value.has_value();
  };
  Cursor cursor;
  Bearings& bearings = cursor.bearings;
  Bytes prelude;
  Bytes landmarks;
  if (parts[0] == "k3" && parts.size() > 1 && read(1, bearings.doubted_end)) {
    parts.erase(parts.begin());
    parts[0] = "k2";
  }
  const bool is_known = parts[0] == "k1"
                            ? parts.size() == 6
                            : parts[0] == "k2" && parts.size() == 12 && read(6, cursor.origin) &&
                                  absl::WebSafeBase64Unescape(Bytes(parts[7]), &prelude) &&
                                  read(8, bearings.needed) && read(9, bearings.first_partitions) &&
                                  absl::WebSafeBase64Unescape(Bytes(parts[11]), &landmarks);
  if (!is_known || !read(1, cursor.last.offset) || !read(2, cursor.rows) ||
      !read(3, cursor.context) || !read(4, cursor.last.time) || !read(5, cursor.last.hash)) {
    throw Error(Code::kCorrupt, "another program or release has stored the cursor {} for it",
                flows::excerpt(text));
  }
  if (parts[0] == "k1") {
    bearings.landmarks = Landmarks::ending_with(cursor.last);
    return cursor;
  }
  cursor.prelude = wire::decode<parsers::Prelude>(prelude);
  bearings.has_flows = parts[10] == "1";
  bearings.landmarks = Landmarks::decode(landmarks);
  return cursor;
}

}  // namespace tidecp::kafka
