#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "tools/parsers/flow.h"
#include "tools/parsers/messages.h"
#include "tools/parsers/syslog.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

constexpr size_t kMaxShapes = 1 << 12;

// Empty if the message follows the time at once. An ASA ends its name with a colon.
std::string_view host_of(const SyslogLine& syslog) {
  std::string_view words = syslog.rest;
  std::string_view host = syslog.time.empty() ? "" : take_word(words);
  if (host.ends_with(':') && !is_address(host)) host.remove_suffix(1);
  return host.find_first_of("%=|,{[") == host.npos ? host : "";
}

class MessageFormat final : public Format {
 public:
  MessageFormat(const Options& options, std::optional<LogDate> date)
      : options_(options),
        json_(make_json_format(options)),
        clock_(options.year, options.times.zone()) {
    if (date) clock_.go_on_from(*date);
  }

  Row parse(std::string_view line) override {
    line = trimmed(line);
    if (line.empty() || line.starts_with('#')) return {};
    const SyslogLine syslog = SyslogLine::split(line);
    if (const size_t brace = syslog.rest.find_first_of("{\"=");
        !syslog.time.empty() && brace != line.npos && syslog.rest[brace] == '{' &&
        line.ends_with('}')) {
      json_->set_host(host_of(syslog));
      Row row = json_->parse(syslog.rest.substr(brace));
      if (row.kind != Row::Kind::kBroken || names_two_hosts(line)) return row;
    } else if (message_.split(syslog.rest, !syslog.time.empty())) {
      if (!syslog.time.empty()) message_.add("syslog.time", syslog.time);
      return parse_message(host_of(syslog));
    }
    // Other programs write to the same files.
    if (!syslog.time.empty() && !names_two_hosts(line)) return {.kind = Row::Kind::kOther};
    return Row::torn("it is not a message of a known form");
  }

  std::unique_ptr<Format> clone() const override {
    auto other = std::make_unique<MessageFormat>(options_, std::nullopt);
    other->clock_ = clock_;
    return other;
  }

  uint64_t state() const override { return clock_.state(); }
  std::optional<LogDate> date() const override { return clock_.date(); }

 private:
  Row parse_message(std::string_view host) {
    const Columns& columns = columns_of_names();
    const std::vector<std::string_view>& values = message_.values();
    Fields fields = gather(columns, [&](size_t at) { return values[at]; });
    fields[kHost] = host;
    const std::string_view time = fields[kTs];
    const std::optional<SyslogClock::Spelling> spelling = clock_.spell(time);
    if (spelling && spelling->fault == nullptr) fields[kTs] = spelling->time;
    Row row = parse_flow(fields, flows::DecimalMark::kPoint, columns, options_);
    if (row.kind != Row::Kind::kEntry && row.kind != Row::Kind::kBroken) return row;
    if (!columns.fault.empty() && (row.kind == Row::Kind::kBroken || columns.index[kPort])) {
      if (!columns.index[kSrc] && std::ranges::count_if(values, is_address) < 2) {
        return {.kind = Row::Kind::kOther};
      }
      return Row::broken("it has {}; --column ROLE=NAME maps other names", columns.fault);
    }
    if (row.kind == Row::Kind::kEntry || !spelling || spelling->fault == nullptr) return row;
    return Row::broken("its time {} {}", flows::excerpt(time), spelling->fault);
  }

  const Columns& columns_of_names() {
    if (shapes_.size() > kMaxShapes) shapes_.clear();
    const auto [place, is_new] = shapes_.try_emplace(absl::HashOf(message_.names()));
    if (is_new) place->second = Columns::find(message_.names(), options_.mapping);
    return place->second;
  }

  const Options& options_;
  const std::unique_ptr<Format> json_;
  Message message_;
  absl::flat_hash_map<size_t, Columns> shapes_;  // By the hash of the names.
  SyslogClock clock_;
};

}  // namespace

std::unique_ptr<Format> make_message_format(const Options& options, std::optional<LogDate> date) {
  return std::make_unique<MessageFormat>(options, date);
}

}  // namespace tidecp::parsers
