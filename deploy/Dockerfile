# From the root of the repository: docker build -f deploy/Dockerfile -t kestrel .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /kestrel ./cmd/kestrel

FROM scratch
# For base nodes and gateways that show a public certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /kestrel /kestrel
# Mount the machine's folder here, and run as its owner.
ENV KESTREL_DIR=/var/lib/kestrel
USER 1000:1000
ENTRYPOINT ["/kestrel"]
