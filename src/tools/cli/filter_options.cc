#include "tools/cli/filter_options.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <fstream>
#include <thread>

#include "flows/text.h"
#include "serve/json.h"

namespace tidecp::cli {

namespace json = boost::json;

std::vector<std::string> read_list(const std::string& path) {
  std::ifstream file(path);
  std::vector<std::string> words;
  std::vector<std::string_view> lines;
  std::vector<std::string_view> parts;
  for (std::string line; std::getline(file, line);) {
    flows::split_into(lines, line, absl::ByChar('\r'), absl::SkipEmpty());
    for (std::string_view text : lines) {
      flows::consume(text, "\xef\xbb\xbf");
      flows::split_into(parts, text.substr(0, text.find('#')), absl::ByAnyChar(" \t,\""),
                        absl::SkipEmpty());
      words.insert(words.end(), parts.begin(), parts.end());
    }
  }
  if (!file.eof()) throw Error(Code::kIo, "cannot read {}", path);
  return words;
}

void FilterOptions::add_to(CLI::App& command) {
  const auto add_mode = [&](const std::string& mode, const std::string& help) {
    return command.add_option("--" + mode, labels_[mode], help)->delimiter(',');
  };
  for (const auto& [mode, hosts] : {std::pair("src", "sources"), {"dst", "destinations"}}) {
    add_mode(mode, fmt::format("Only these {}: addresses or networks", hosts));
    command.add_option(fmt::format("--{}-file", mode), files_[mode],
                       "A file of them; # starts a comment");
  }
  add_end_options(command, labels_);
  add_mode("port", "Only these ports, or ranges such as 1-1024");
  for (int mode = 1; mode <= kMaxModes; ++mode) {
    add_mode(fmt::format("mode{}", mode), "Only these indexes or ranges")->group("Generic tensors");
  }
  command.add_option("--from", times_["from"],
                     "Epoch seconds, ISO 8601, or an age such as 36h or 7d [the window's start]");
  command.add_option("--to", times_["to"], "The same, for the first time to leave out");
}

json::object FilterOptions::body() const {
  auto lists = labels_;
  for (const auto& [mode, path] : files_) {
    if (!path) continue;
    const std::vector<std::string> listed = read_list(*path);
    if (listed.empty()) throw Error(Code::kInvalid, "{} lists no hosts", *path);
    lists[mode].insert(lists[mode].end(), listed.begin(), listed.end());
  }
  json::object body;
  for (const auto& [mode, list] : lists) {
    if (!list.empty()) body[mode] = json::value_from(list);
  }
  if (body.contains("direction")) body["direction"] = lists["direction"].front();
  for (const auto& [field, text] : times_) {
    if (text) body[field] = *text;
  }
  return body;
}

json::value post_read(client::Cluster& cluster, std::string_view path, const json::object& body) {
  constexpr int kMostTries = 30;
  const std::string text = json::serialize(body);
  const auto post = [&](client::Connection& it) { return it.post(path, serve::kJsonType, text); };
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(1s)) {
    try {
      return cluster.ask(post, 60s).json();
    } catch (const Error& error) {
      if (error.code() != Code::kBusy || tries == kMostTries) throw;
    }
  }
}

void print_warning(const json::value& reply) {
  const json::value* warning = reply.as_object().if_contains("warning");
  if (warning != nullptr) fmt::print(stderr, "Warning: {}.\n", warning->as_string().c_str());
}

}  // namespace tidecp::cli
