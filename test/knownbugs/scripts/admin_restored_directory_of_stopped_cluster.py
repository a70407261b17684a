"""While the cluster is stopped, `init` takes a backup from before `init-registry` for a new deployment. --control keeps it running."""
import pathlib, shutil, sys

import harness


class DeploymentWithBackup(harness.Deployment):
    def run_command(self, *arguments, **options):
        if arguments == ("admin", "init-registry"):
            shutil.copytree(self.deployment, self.root + "/backup")
        return super().run_command(*arguments, **options)


with DeploymentWithBackup(27600) as cluster:
    if "--control" not in sys.argv:
        cluster.stop_cluster()
    shutil.rmtree(cluster.deployment)
    shutil.move(cluster.root + "/backup", cluster.deployment)
    description = pathlib.Path(cluster.root, "cluster.toml")
    description.write_text(description.read_text().replace("port = 27600", "port = 27650"))
    result = cluster.run_command("init", "cluster.toml")
    print(f"expected a refusal to change the servers' addresses, got {harness.describe_result(result)}")
    assert result.returncode == 0 or b"address is fixed" in result.stderr
    sys.exit(int(result.returncode == 0))
