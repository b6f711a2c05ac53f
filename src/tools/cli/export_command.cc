#include <absl/cleanup/cleanup.h>
#include <simdjson.h>

#include <filesystem>
#include <future>

#include "base/error.h"
#include "serve/json.h"
#include "serve/npy.h"
#include "tools/cli/client_options.h"
#include "tools/cli/export_folder.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

struct ExportOptions {
  ClientOptions client;
  fs::path dir;
  std::string format = "both";
  double pin_seconds = 600;
};

struct Component {
  uint64_t id = 0;
  double weight = 0;
};

// Boost.JSON 1.81 may miss a number's last bits, and simdjson rounds correctly.
std::vector<Component> components_of(const std::string& version_document) {
  simdjson::dom::parser parser;
  std::vector<Component> components;
  for (const auto component : parser.parse(version_document)["components"].get_array()) {
    components.push_back({component["id"].get_uint64(), component["weight"].get_double()});
  }
  return components;
}

Bytes weights_npy(const std::vector<Component>& components) {
  Bytes bytes = serve::npy_header("<f8", {{components.size()}});
  for (const auto& [id, weight] : components) {
    bytes.append(reinterpret_cast<const char*>(&weight), sizeof weight);
  }
  return bytes;
}

Bytes weights_csv(const std::vector<Component>& components) {
  Bytes text = "component,weight\n";
  for (const auto& [id, weight] : components) text += fmt::format("{},{}\n", id, weight);
  return text;
}

// Nothing if the node is of an earlier release, or the version has lost them.
std::optional<json::array> read_patterns(client::Cluster& cluster, const std::string& version) try {
  json::array patterns;
  for (json::value next = 0; !next.is_null();) {
    const json::value page = cluster.get_json(
        fmt::format("/v1/versions/{}/patterns?top=1000&offset={}", version, plain(next)));
    std::ranges::copy(page.at("patterns").as_array(), std::back_inserter(patterns));
    next = page.at("next");
  }
  return patterns;
} catch (const Error& error) {
  if (error.code() != Code::kNotFound && error.code() != Code::kGone) throw;
  fmt::print(stderr, "The export has no patterns: {}\n", error.what());
  return std::nullopt;
}

// A row for each nonzero of their factors.
Bytes patterns_csv(const json::array& patterns) {
  Bytes text = "pattern,weight,mode,label,value\n";
  const auto number = [](const json::value& it) { return it.to_number<float>(); };
  for (const json::value& pattern : patterns) {
    for (const auto& [mode, loadings] : pattern.at("top").as_object()) {
      for (const json::value& it : loadings.as_array()) {
        text +=
            fmt::format("{},{},{},{},{}\n", plain(pattern.at("id")), number(pattern.at("weight")),
                        std::string_view(mode), plain(it.at("label")), number(it.at("value")));
      }
    }
  }
  return text;
}

struct Download {
  std::string mode;
  std::string format;
  std::string suffix;
};

// They run side by side. A node bounds the threads that exports take.
void download_all(const std::vector<Download>& downloads, client::Cluster& cluster,
                  const std::string& version, ExportFolder& output) {
  const auto download = [&](const Download& it) {
    const auto target =
        fmt::format("/v1/versions/{}/factors/{}?format={}", version, it.mode, it.format);
    const auto fetch = [&](client::Connection& node) {
      client::Response response;
      output.write(it.mode + it.suffix,
                   [&](ExportFolder::Sink sink) { response = node.download(target, sink); });
      return response;
    };
    cluster.ask(fetch, 10min, 30s);
  };
  std::vector<std::future<void>> running;
  running.reserve(downloads.size());
  for (const Download& it : downloads)
    running.push_back(std::async(std::launch::async, download, it));
  for (std::future<void>& it : running) it.get();
}

void run(const ExportOptions& options) {
  client::Cluster cluster = options.client.cluster();
  const flows::Schema schema = cluster.discover(/*adopt_nodes=*/false).schema;
  await_acknowledged(cluster);
  const client::Response pinned = cluster.ask([&](client::Connection& node) {
    return node.post(fmt::format("/v1/versions/latest/pin?seconds={}", options.pin_seconds));
  });
  const absl::Cleanup unpin = [&] {
    try {
      const std::string target = "/v1/pins/" + pinned.headers.at("tidecp-pin");
      cluster.ask([&](client::Connection& node) { return node.request("DELETE", target); }, 5s, 0s);
    } catch (const std::exception&) {
      fmt::print(stderr, "The pin could not be released, and will run out by itself.\n");
    }
  };
  const std::string version = plain(pinned.json().at("version"));
  const std::vector<Component> components = components_of(pinned.body);

  ExportFolder output(options.dir);
  std::vector<Download> downloads;
  output.write(ExportFolder::kDocument, pinned.body);
  if (options.format != "csv") {
    output.write("weights.npy", weights_npy(components));
    for (const std::string& mode : schema.mode_names()) {
      downloads.push_back({mode, "npy", ".npy"});
      downloads.push_back({mode, "labels", ".labels.txt"});
    }
  }
  if (options.format != "npy") {
    output.write("weights.csv", weights_csv(components));
    for (const std::string& mode : schema.mode_names()) downloads.push_back({mode, "csv", ".csv"});
  }
  if (const auto patterns = schema.is_flows() ? read_patterns(cluster, version) : std::nullopt) {
    output.write("patterns.json", serve::to_text(json::object{{"patterns", *patterns}}));
    if (options.format != "npy") output.write("patterns.csv", patterns_csv(*patterns));
  }
  download_all(downloads, cluster, version, output);
  output.commit();
  fmt::print("Wrote version {}, with {} components, to {}\n", version, components.size(),
             options.dir.string());
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto options = std::make_shared<ExportOptions>();
  CLI::App* command = app.add_subcommand(
      "export", "Write the latest version's weights, factors and patterns to files");
  options->client.add_to(*command)->required();
  command->add_option("dir,--out", options->dir, "The folder to write to")->required();
  command->add_option("--format", options->format, "Which files to write")
      ->check(CLI::IsMember({"npy", "csv", "both"}))
      ->capture_default_str();
  command->add_option("--pin-seconds", options->pin_seconds, "How long the export may take")
      ->capture_default_str();
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
