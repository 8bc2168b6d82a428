# shellcheck shell=bash
# Defines start_s3_server, which runs MinIO on loopback until the script ends. Needs PROJECT_ROOT.

# Exports the settings that make nodes and table tests keep their objects in the server.
start_s3_server() {
  local server port
  server=$(command -v minio || echo "$PROJECT_ROOT/.tools/minio/bin/minio")
  if [[ ! -x $server ]]; then
    "$(command -v micromamba || command -v mamba || echo conda)" create -y -q -p "$PROJECT_ROOT/.tools/minio" \
      --override-channels -c conda-forge minio-server >&2
  fi
  port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
  S3_DIRECTORY=$(mktemp -d)
  mkdir -p "$S3_DIRECTORY/data/foldlake"
  export AWS_ACCESS_KEY_ID=foldlake AWS_SECRET_ACCESS_KEY=test-$RANDOM$RANDOM$RANDOM AWS_REGION=us-east-1 \
    AWS_EC2_METADATA_DISABLED=true AWS_ENDPOINT_URL_S3=http://127.0.0.1:$port FOLDLAKE_OBJECT_STORE=s3://foldlake/test
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_BROWSER=off MINIO_UPDATE=off \
    "$server" server --quiet --address "127.0.0.1:$port" --certs-dir "$S3_DIRECTORY/certs" "$S3_DIRECTORY/data" >&2 &
  S3_SERVER_PID=$!
  trap 'kill "$S3_SERVER_PID"; wait "$S3_SERVER_PID" || true; rm -rf "$S3_DIRECTORY"' EXIT
  curl -sf -o /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$AWS_ENDPOINT_URL_S3/minio/health/cluster"
}
